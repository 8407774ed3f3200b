# K62: the prediction simulation had lost assertions

**Found by** a review of the test history.

**How it showed.** It no longer compared adaptive with static latency or required a switch, allowed a coverage of 0.97 instead of 0.95, and ran 400 s instead of 600 s.

**Cause.** The commits give no reason.

**Fix.** All four are restored, and pass without a change to the planner. The simulator's true work is still the estimate times noise; that was not restored.

**Test.** `PredictionSimulationTest`.

**Cost.** About 15 s of test time.
