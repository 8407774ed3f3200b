# sources-5: a LEFT JOIN was removed for a primary key that was dropped or invalid

**Found by** an independent test of the sources.

**How it showed.** After a key was dropped and a duplicate inserted, a query that used no column of the joined table counted 2 rows instead
of 3.

**Cause.** Definitions are verified by the statements that read a table, and the plan had none for this one.

**Fix.** A primary key no longer removes a join. A key from GROUP BY or DISTINCT ON still does.

**Test.** `RulePlanTest`, the cases of unused outer joins.

**Cost.** The unused table's keys are read, and its source must be reachable. Not measured.
