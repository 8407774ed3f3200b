# sources-28: slow queries held every transaction of a standby (partly open)

**Found by** an independent test of the fixes to the source connectors.

**How it showed.** With 13 queries idle at a standby that is a source's `url`, a lookup was accepted and took 72 s.

**Cause.** The fix of sources-1 needs a connection for each snapshot, and admission did not see that queue.

**Fix.** A pool that stays full is reported as a stall, so new queries are refused after 2 s. The pool has 15 instead of 13 of the default 17 workers. Open, as for overload-4: a query that arrives within those 2 s waits. Ending an idle transaction instead would fail a query that was accepted earlier.

**Test.** `StandbyTest.fullPoolIsReportedAsAStallAndSharesNoOlderTransaction`.

**Cost.** Queries with a single statement there are refused too during the stall.
