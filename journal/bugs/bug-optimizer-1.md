# optimizer-1: a join on a union's column fetched the keys of only one branch

**Found by** an independent test of the optimizer.

**How it showed.** A report over `a UNION b`, joined with `a` and with a large table, returned 600 of 891 rows.

**Cause.** Renaming a branch's columns to the union's recorded the branch as having all the union's values.

**Fix.** `PlanBuilder.planRenamed` records no lineage. The partial step of a rank filter had a similar flaw, not seen to fail: its rank had
the variable of the final rank. It now has its own.

**Test.** `CasesTest` with `cases/key-filters.sql`.

**Cost.** Such a key filter waits for the union. Not measured.
