# exactness-133: `HAVING` on an outer `ROLLUP` key gives another count

**Found by** an independent test of the fix in bug-exactness-121.md. 0.2.0 has it too.

**Symptom.** `GROUP BY ROLLUP (c.id) HAVING c.id IS NULL` in a lateral subquery counted all rows, as PostgreSQL 15 does. PostgreSQL 18 counts none, which looks like its own bug.

**Cause.** If all keys are columns, the parser of PostgreSQL 18 does not recognize an outer one as a key. Its planner then copies the condition to `WHERE`, or moves it there if no grouping set is empty.

**Fix.** `GroupingTranslator.listRowConditions` does the same with each conjunct that has no aggregate, subquery, volatile call or other key that a set makes NULL.

**Still open.** PostgreSQL first simplifies the condition: it splits `NOT (a OR b)`, factors an `OR`, removes constant branches, and replaces uncorrelated subqueries and outer columns that are constants. Matching that would need a copy of its preprocessing.

**Test.** `grouping.sql`. `CasesTest.negatedHavingOnAnOuterRollupKeyMatchesPostgres` is expected to fail.

**Cost.** None.

**Closed by a refusal.** A key that reads only outer columns, and that some grouping set lacks, fails with 0A000. `listRowConditions` is deleted. One difference stays as a limit: over no rows, PostgreSQL 18.6 returns NULL for `count(*) + 0` beside the key `0`, and Crosswind returns the total of PostgreSQL 15.
