# Policies at two sources saw two times

**Found by** a review of the documented limits.

**How it showed.** A join of two tables whose row security policies read `now()`, at two sources, combined rows of two instants.

**Cause.** A read-only role cannot set a source's clock, and a policy cannot be inlined as a view is. Only the query's own `now()` was refused beside such a table.

**Fix.** `SourceClock.checkSources` refuses (`0A000`) a query with several such scans, unless pruning leaves them all at one source. A table with copies may be the only such scan, since any copy may be chosen.

**Left as a limit.** One scan of a partitioned table still has each partition's own time. Each row then depends on one clock, that of its snapshot, and there is no snapshot across sources either. One PostgreSQL [does the same](../review-sql-limits.md) through `postgres_fdw`.
Refusing it would make every table with a policy such as `expires_at > now()` unreadable as a whole.

**Cost.** Such joins fail, also those of two partitioned tables that would run at each source.

**Test.** `SourceSemanticsTest.policiesOfTwoSourcesSeeOneClock`. `partitionsWithPoliciesSeeOneClock` is expected to fail.
