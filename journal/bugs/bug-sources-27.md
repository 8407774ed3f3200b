# sources-27: a diverged standby at a source's `url` counted as streaming

**Found by** an independent test of the fixes to the source connectors.

**How it showed.** After a failover, a count was 1,001 instead of 2,000, without time limit.

**Cause.** The fix of operations-29 took any WAL receiver for streaming. At the end of an abandoned timeline the receiver stays, with the status `waiting`.

**Fix.** The status must be `streaming` where the role can see it, and the receiver must not be behind the replay. It is behind once it has tried the new timeline, which also an unprivileged role can see. Requiring progress instead would refuse every quiet source.

**Test.** `DivergedStandbyTest`.

**Cost.** None.
