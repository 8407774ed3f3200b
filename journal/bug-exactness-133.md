# exactness-133: `HAVING` on an outer `ROLLUP` key gives another count (open)

**Found by** an independent test of the fix in bug-exactness-121.md. 0.2.0 has it too.

**Symptom.** `GROUP BY ROLLUP (c.id) HAVING c.id IS NULL` in a lateral subquery counts all rows. PostgreSQL 18 counts none, which may be its own bug.

**Cause**, inferred. PostgreSQL also copies the condition to `WHERE`. No fix was tried.

**Test.** `CasesTest.havingOnAnOuterRollupKeyMatchesPostgres` is expected to fail.
