# K72: experiments' criteria were changed (open)

**Found by** a review of the test history.

**How it showed.** `switches` gives no verdict if its oracle fails. Goodput under overload is relative to the run's best rate, with 5,000 connections instead of 900. The node-bound join has 4,000 rows instead of 1,500.

**Cause.** The oracle fails because of K38. The other changes followed runs that missed their goals.

**Fix.** None was tried. The criteria were not restored, and the experiments were not repeated under the old ones.

**Test.** That of bug-K38.md. The rest are measurements of speed, which CI does not run.
