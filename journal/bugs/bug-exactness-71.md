# exactness-71: an aggregate over a LATERAL function read the whole table

**Found by** independent tests of the fix of [exactness-60](bug-exactness-60.md).

**How it showed.** A lookup of three keys in `array_agg` over `unnest` read 1,000,000 rows. Also reported as [exactness-82](bug-exactness-82.md).

**Cause.** `SortKeyPropagator` numbered the unordered outer rows, and no join key or limit moves below a window.

**Fix.** Unordered outer rows are numbered only if decorrelation may remove the sort of the inner subquery.

**Test.** None is automated. The queries of the report take 0.1 to 0.6 s again.

**Cost.** An order-sensitive aggregate over a sorted LATERAL subquery that has no LIMIT or joins sources still numbers its outer rows, since its value would otherwise be wrong.
