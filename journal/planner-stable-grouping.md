# The order of rows within a group

**Problem.** `json_agg` over `LEFT JOIN LATERAL (... ORDER BY ... LIMIT 9)` with `GROUP BY` lost the subquery's order in one of three full test runs, under forced switches.

**Wrong guess.** The concatenation of `UNION ALL` had just changed, and was suspected first. The failing seed passed 240 of 240 repetitions.

**Cause.** Other seeds failed every time: 35 of 100. Their plans read the outer table's page ranges in another order. The private PostgreSQL grouped by sorting, and its quicksort
is stable only for input that is already sorted. So any outer table that is not stored in key order could show it, without a switch. One PostgreSQL does the same when it chooses a sort, but here it chose a hash table.

| Option | Verdict |
|---|---|
| Sort keys in the algebra, as for a `LATERAL` subquery without `LIMIT` | They need a row number on the outer rows, and no join key or limit moves below it. A lookup would read the whole outer table. |
| `enable_sort = off` for the stage | It also penalizes the subquery's own sort, and is only a preference. |
| *Chosen:* number the aggregate's input rows when the stage is printed, and sort the calls by that number (`StableGrouping`) | Planning is unchanged. It applies only to grouped calls such as `array_agg` without `ORDER BY`, in a stage that sorts or has a sorted input. Such a stage now always groups by sorting; that cost was not timed. |

**Test.** `subquery-order.sql` runs the query under 40 plans.
