# exactness-143: a constant Boolean `ROLLUP` key replaced equal expressions

**Found by** an independent test of clients and SQL. 0.2.0 has it too.

**Symptom.** With the key `greatest(true, false)` or `(1 = 2) IS TRUE`, an equal expression was NULL in the total on PostgreSQL 15.

**Cause.** The fix in bug-exactness-131.md took every Boolean template for a row comparison, which PostgreSQL does not fold.

**Fix.** `ConstantFolding` (bug-exactness-121.md) decides by the kind of node.

**Test.** `grouping.sql` has the original queries on another table. The originals failed before that fix and pass with it.
