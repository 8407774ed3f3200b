# exactness-51: an alias with the name of an unavailable relation failed its query

**Found by** an independent test of the fix of history-57.

**How it showed.** With `search_path = public, a` and `public.orders` unavailable, `SELECT count(*) AS orders FROM a.orders` got that table's error. So did a WITH query or a temporary table of that name.

**Cause.** The analyzed tree does not say whether a name was qualified, so any token with the name counted.

**First fix.** PostgreSQL parsed such a statement again without the later schemas. It still got the error if another of its names needed one.

**Fix.** The placeholder of bug-history-57.md, which no alias depends on.

**Test.** `UnavailableRelationTest.aliasMayHaveTheNameOfAnUnavailableRelation`, which failed without the fix.
