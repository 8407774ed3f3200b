# optimizer-24: a repeated grouping set with a partitioned table's key failed

**Found by** an independent test of the optimizer.

**How it showed.** `GROUP BY id, ROLLUP (id, created)` gave 42803 although no key was repeated.

**Cause.** The check that a key is unique across partitions counted groups, so it refused repeated sets, and more than 31 keys.

**Fix.** For repeated sets it checks that the groups of a key agree in their dependent columns. More keys use several GROUPING calls.

**Test.** `CasesTest` with `cases/grouping.sql`.

**Cost.** None expected; not measured.
