# exactness-21: a source's cast ran on rows that the query excludes

**Found by** an independent test of the fix of sources-22.

**How it showed.** `CASE WHEN (f).d <> 0 THEN f::text END` above a join of two sources failed with 22012, also in the retries.

**Cause.** The cast moved out of its guard into the scan, in every plan.

**Fix.** It does not move from behind CASE, OR, `coalesce` or FILTER, nor at all in a retry after a data error. It then runs with its
expression at the source, or the query fails with 0A000, which names the remedy.

**Test.** `SourceSemanticsTest.userDefinedCastKeepsItsValueOrIsRefused`.

**Cost.** The refused queries.
