# A repeated ROLLUP key with a range's bound had wrong totals

**Found by** comparing 54 keys with PostgreSQL after the refusal of repeated keys was narrowed.

**How it showed.** With the key `CASE WHEN id > lower('(,5)'::int4range) THEN 'in' ELSE 'out' END`, `coalesce(key, 'total')` was `total` in the
total row. PostgreSQL 15 returns `out`, because its planner reduces the key to a constant.

**Cause.** `GroupKeyClassifier` matched `lower` and `upper` by name as functions that are NULL only for NULL. That holds for text, but not for an
empty or unbounded range.

**Fix.** Only the functions of text count. A repeated key with a constant range's bound is refused again.

**Test.** `GroupKeyClassifierTest.refusesToRepeatARollupKeyThatComparesAColumnWithARangeBound` failed without the fix.
