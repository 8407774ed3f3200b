# exactness-172: `DISTINCT` with `HAVING` on an outer `ROLLUP` key has an extra NULL row (open)

**Found by** an independent test of the fix in bug-exactness-133.md, from which it is a regression.

**Symptom.** `LATERAL (SELECT DISTINCT c.name ... GROUP BY region, ROLLUP (c.name) HAVING c.name IS NOT NULL)` also returns NULL with PostgreSQL 18 on the nodes.

**Cause.** PostgreSQL 18 moves the condition to `WHERE`, and Crosswind now does too. PostgreSQL also plans this `DISTINCT` as a `LIMIT`, which hides the NULL row that it returns without `DISTINCT`.

**No fix was tried.** The earlier fix stays, since it corrects the same query without `DISTINCT`.

**Test.** `CasesTest.distinctOuterRollupKeyWithHavingMatchesPostgres` is expected to fail.
