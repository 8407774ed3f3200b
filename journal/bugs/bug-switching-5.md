# switching-5: a query waited for a stalled server beside an idle replica

**Found by** an independent test of plan switches.

**Symptom.** A hedge that was 150 ms late was cancelled, and a poorly known statement was never hedged.

**Cause.** Two late statements were taken as proof that the work was underestimated. Poorly known work never counted as late.

**Fix.** While a well-known original has yielded no row or chunk, a late hedge runs for 10 s. Granting that to any statement let
two underestimated first runs spend the node's whole hedge budget. A statement without output is late at twice its
estimate plus 10 s, however poorly it is known. If both servers stall for longer, a statement without a row is hedged again,
after 15 s and then at growing intervals, while the budget lasts (`ServerMoveTest.hedgesAgainWithBackoffOnlyWhileTheStatementYieldsNothing`).

Two ordinary lost hedges could still spend the budget's 2 s, and a refused hedge was never tried again. It now is, and a query that
has run for twice its work plus 10 s may overdraw the budget by 10 s. The debt is repaid at the same 1% (`HedgeBudgetTest`).

**Test.** `ServerMoveTest.lateHedgeOfStalledStatementLosesOnlyAfterTenSeconds` and
`hedgesUncertainStatementThatYieldsNothingForLong`. `hedgeWinsByFinishingAndLosesByBeingLateToo` asserted the early loss, and now
does so for an original that yields rows.

**Cost.** A lost hedge can waste 10 s of a replica. The hedge budget is charged, so later hedges wait for it. Not measured.
