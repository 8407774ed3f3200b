# sources-18 and sources-23: a user's name, or an application's advisory lock, failed every query

**Found by** an independent test of the source connectors.

**How it showed.** 22P05 for the analyst `łukasz` at a LATIN1 source; 55P03 while an application held `pg_advisory_lock(0, 0)`.

**Cause.** The name was sent unchanged as `application_name`. A new connection prepared the gate's statement by taking that lock.

**Fix.** Characters beyond ASCII become `?`, as PostgreSQL 15 would store them. The warm-up passes a null key, which takes no lock.

**Test.** `SourceConnectionTest.runsTheStatementOfAUserWhoseNameTheEncodingLacks` and `connectsWhileAnApplicationHoldsAnAdvisoryLock`.

**Cost.** None.
