# K50: stale row counts mislead a source's join (open)

**Found by** `statistics`, with TPC-H 11.

**How it showed.** With `reltuples` 100 times too low, the query exceeds 8 s instead of 0.2 s.

**Cause.** The source expects one outer row, and repeats an aggregate for each of thousands. The join has no equality, so no setting excludes the nested loop. A false `n_distinct` or histogram is not detected either.

**Fix.** None was tried. Such a join could run on a node.

**Test.** `IncompleteCatalogTest.joinWithoutEqualityFinishesUnderStaleRowCounts`, marked as intermittent because it depends on the machine's speed.
