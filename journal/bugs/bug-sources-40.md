# sources-40: a table with `columns` failed after DDL just before its primary stopped

**Found by** an independent test of migrations.

**How it showed.** Queries on the table failed until the primary returned, although a replica could answer them.

**Cause.** New definitions need their expressions described again, and only the primary described them.

**Fix.** While the primary is down, a replica describes them (bug-operations-34.md).

**Test.** `OpenClusterBugsTest.replicaServesAnExpressionThatIsAddedWhileThePrimaryIsDown` covers an expression that no server has
described. The finder's own sequence was not run again.

**Cost.** Not measured; none is expected.
