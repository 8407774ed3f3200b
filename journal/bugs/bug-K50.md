# K50: stale row counts mislead a source's join

**Found by** `statistics`, with TPC-H 11.

**How it showed.** With `reltuples` 100 times too low, the query exceeds 8 s instead of 0.2 s.

**Cause.** The planner turned the uncorrelated subquery of `HAVING sum > (SELECT ...)` into a join. The source expected one outer row, and
repeated the aggregate for each of thousands. The join has no equality, so no setting excludes the nested loop.

**Fix.** If all its tables are at one source, such a comparison keeps its subquery, which PostgreSQL evaluates once. A join that the user
wrote is still planned from the source's statistics, as it is in PostgreSQL. A false `n_distinct` or histogram is still not detected, which
would be a new feature.

**Test.** `IncompleteCatalogTest.joinWithoutEqualityFinishesUnderStaleRowCounts`, which is no longer marked as intermittent.

**Cost.** None expected; not measured.
