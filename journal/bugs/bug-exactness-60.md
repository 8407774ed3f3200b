# exactness-60: a sorted subquery lost its order, which changed values

**Found by** an independent test of exactness.

**How it showed.** `array_agg`, `json_agg` or an outer `LIMIT` over a correlated `ORDER BY ... LIMIT` across sources sometimes differed from PostgreSQL. A comparison of producers and consumers showed the same for LATERAL, and for a common table below a subquery that becomes a join.

**Cause.** `Decorrelator` replaced the limit with an unordered filter on `row_number()`. `ColumnPruner` removed sorts below LATERAL, UNION ALL, a removed outer join, and DISTINCT ON that sorts only by its keys.

**Fix.** `SortKeyPropagator` gives the order as explicit keys to the aggregate, window, LIMIT, DISTINCT ON or ARRAY that observes it. `Decorrelator` leaves a subquery correlated if its consumer cannot take the keys. `ColumnPruner` keeps those sorts, and `Orderings` follows a window without keys and the left input of a dependent join.

**Not covered.** SQL promises none of these orders. No keys are added across an ordinary join or for the order of the final rows. Above LATERAL or UNION ALL, none are added across a set-returning select list, for a user-defined aggregate, for a window whose result depends on peers, or for a LIMIT whose input can fail on a later row.

**Test.** `CasesTest` with `cases/subquery-order.sql`. The orders that are not covered are [a stated limit](../review-sql-limits.md).

**Cost.** These consumers sort, so such a LIMIT reads its whole input. An order-sensitive aggregate over a sorted LATERAL subquery or a LATERAL function numbers the outer rows in one stage. A subquery that stays correlated runs for each outer row. None of this was measured.

**Partly undone** for [exactness-71](bug-exactness-71.md), [exactness-72](bug-exactness-72.md) and [exactness-80](bug-exactness-80.md).

**A wrong test.** One case of `subquery-order.sql` filtered a sorted `WITH` query with `EXISTS`. With mixed versions, the reference itself returned those rows unsorted, so the case now filters with a correlated `count`.

**Later.** The final rows of a `UNION ALL`, and a `LIMIT` above one, have keys now: see [the order of a union](../planner-union-order.md). The other orders are a stated limit.
