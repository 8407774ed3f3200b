# exactness-16: the average of negative zeros was -0

**Found by** an independent test of exactness.

**How it showed.** `avg` of floats that are all -0 printed `-0` over several partitions, and `0` in PostgreSQL.

**Cause.** A split `avg` divides a `sum`, which starts from its first value. PostgreSQL's `avg` starts from 0.

**Fix.** It adds 0 to the merged sum.

**Test.** `CasesTest` with `cases/node-values.sql`.

**Cost.** One addition for each group.
