# exactness-82: join keys did not reach the outer table of a sorted LATERAL subquery (partly open)

**Found by** an independent test of the fix of [exactness-60](bug-exactness-60.md).

**How it showed.** A lookup of three keys in `array_agg` over a sorted LATERAL subquery, grouped by the outer table's key, aggregated all 1,000,000 outer rows. [exactness-71](bug-exactness-71.md) fixed only functions and a LIMIT over one source.

**Cause.** `SortKeyPropagator` numbers the outer rows with `row_number() OVER ()`, and no join key moves below that window.

**Fix.** If the aggregate groups by the primary key of the only outer table, the window is partitioned by that key, so join keys pass it. The result is right even if the key is not unique. The lookup took 0.4 s instead of over 5 s.

**Test.** `FetchedRowsTest` with `key_transfer.plan`, which failed without the fix. `cases/subquery-order.sql` compares the values.

**Open.** Other groupings still read the whole outer table, as `FetchedRowsTest.passesJoinKeysBelowASortedLateralSubqueryWithoutAPrimaryKey` shows. A partitioned window sorts, which would reorder the outer rows of a group where PostgreSQL keeps the table's order.

**Cost.** The window needs the outer rows in the order of the key.
