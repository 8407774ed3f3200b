# sources-32: a cascading replica was read at twice the lag limit

**Found by** an independent test of the fixes to the source connectors.

**How it showed.** A commit was missing for 19 s under a limit of 10 s, with a standby as the source's `url`.

**Cause.** The replica's lag counted from that standby's position, as if it were current.

**Fix.** The position comes with the standby's own lag, which is added.

**Test.** `StandbyTest.replicaOfAStandbyIncludesTheLagOfThatStandby`.

**Cost.** None.
