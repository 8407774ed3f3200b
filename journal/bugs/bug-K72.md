# K72: experiments' criteria were changed

**Found by** a review of the test history.

**How it showed.** `switches` gives no verdict if its oracle fails. Goodput under overload is relative to the run's best rate, with 5,000 connections instead of 900. The node-bound join has 4,000 rows instead of 1,500.

**Cause.** The oracle fails because of K38. The other changes followed runs that missed their goals.

**Fix.** `switches` again judges every case, against the oracle and against known conditions. A finished case whose reference did not finish is `unknown`. Its runs were not repeated. The
overload experiment's criteria are unchanged.

**Test.** `ResultTableTest`. The rest are measurements of speed, which CI does not run.
