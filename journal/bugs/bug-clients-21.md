# clients-21: a driver's parameter replaced a connection option

An independent test of the SQL clients found it. With pgjdbc, `options=-c DateStyle=ISO,DMY` was dropped, so
day and month swapped.

**Cause.** Options and parameters were merged into one map with case-sensitive names.

**Fix.** As in PostgreSQL, all options are applied in order, and then the other parameters.

**Test.** `SessionEquivalenceTest#appliesOptionsBeforeDriverParameters`.

**Cost.** None.
