# exactness-120: a lookup above `LATERAL (SELECT unnest(...))` aggregates the whole sorted table (partly open)

**Found by** an independent test of recent fixes. It is a regression from `1b610460`.

**Symptom.** `SELECT id, array_agg(t) FROM (SELECT * FROM scans ORDER BY id) s, LATERAL (SELECT unnest(tags) t) l GROUP BY id`, joined to three keys, takes 2.9 s instead of 0.06 s for 500,000 rows. `ORDER BY id LIMIT 3` reads all rows too.

**Cause.** The set-returning select list has sort keys, so `deriveJoinKeys` numbers the outer rows. Neither join keys nor a limit pass that window, and `findPrimaryKey` did not look below a sort.

**Fix.** `findPrimaryKey` looks below a sort, so the window is partitioned by the grouped primary key. With 2,000,000 rows, both queries take under 0.4 s on PostgreSQL 15 and 18. It applies only if the grouping keys contain the primary key.

**Open.** No key passes if the table has no primary key. A limit does not pass for a partitioned table, even with a key in each partition.

**Test.** The case of `key_transfer.plan` with `unnest` over the sorted table `notes` fails without the fix. An earlier attempt on `users` fetched all rows with the fix,
because `PlanFixtures` gives a primary key only to partitioned tables with a column `key`. With a key on `id`, a join to `users` passes its keys too.
`FetchedRowsTest.passesJoinKeysBelowASetReturningSelectListOverSortedRows` and `passesALimitBelowASetReturningSelectListOverSortedRows` read `sales`, which has no primary key, and are expected to fail.
