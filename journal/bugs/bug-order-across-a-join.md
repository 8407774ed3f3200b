# A sorted subquery lost its order across a join

**Found by** an independent test of exactness; see [exactness-60](bug-exactness-60.md).

**How it showed.** `array_agg`, `row_number() OVER ()`, a `LIMIT` and the result of `(SELECT ... ORDER BY x) s JOIN t` had another order than in PostgreSQL.

**Cause.** `ColumnPruner` removed the sort, and `SortKeyPropagator` derived no keys for a join without `LATERAL`.

**Fix.** A join inherits the keys of its left input if that has an `ORDER BY`, or else those of an inner join's right input. The consumer, or the result, is sorted by them. PostgreSQL has this order when it makes that input the outer one; any other order of its own is unspecified. `VALUES` and functions do not count as sorted, so joins with them keep their plans. The first version searched each scan of a common table anew, and took 277 s for a chain of 30 self-joins in `RulePlanTest`; the result for each join is now kept.

A second independent test found that the order was still lost if `count(*) OVER ()`, `LATERAL` or `unnest` followed the join. The search for the sorted input now passes those too.

**Test.** `SubqueryOrderTest.keepsTheOrderAcrossAJoin`, formerly expected to fail, `keepsTheOrderOfTheFinalRowsAcrossAJoin`, `keepsTheOrderOfAJoinAcrossAWindowOrLateral`, and `cases/subquery-order.sql`.

**Cost.** Such a result is sorted after the join, so it does not stream, and such a `LIMIT` is a top-N that no longer stops a set-returning call early. Not measured.
