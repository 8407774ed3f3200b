# history-110: false refusals after a gateway's repeated failover (open)

**Found by** an independent test of admission after failovers.

**Symptom.** On healthy links of 100 Mbit/s, 10 to 19 of 30 queries were refused 4 s after a gateway failed again. That happened in 6 of 13 bursts, and in 4 of 19 before the fix for bug-history-85.md.

**Cause.** Not traced. An earlier burst probably leaves too low a saturated rate on the source's path, which `LinkEstimator` keeps for 10 minutes.

**Failed attempt.** The first report blamed the inherited link rate of bug-history-85.md, so that was limited to links with a backlog of 1 s. Four bursts then had no refusal, but 88 of 132 queries ran late in that bug's case. The change was undone.
