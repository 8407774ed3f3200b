# optimizer-22: a range filter lost rows at the start of daylight saving time

**Found by** an independent test of the optimizer.

**How it showed.** A range join of `timestamptz` with the local times 02:45 and 03:10 returned no rows.

**Cause.** The range was computed in local time, whose conversion to instants is not monotonic.

**Fix.** `timestamp` keys give no range filter on a `timestamptz` target.

**Test.** `CasesTest` with `cases/key-filters.sql`.

**Cost.** Such a join is reduced by its keys or not at all. Not measured.
