# exactness-110: a constant grouping key replaced every equal constant

**Found by** an independent test of exactness. 0.2.0 does not have the bug for literals.

**How it showed.** On a node with PostgreSQL 18, `SELECT 0, region, count(*) ... GROUP BY ROLLUP (1, 2) HAVING count(*) > 0` lost its total row, and beside the key 5, `::varchar(1)` did not truncate. An outer column that was a key failed with 42P10 in a LIMIT or a frame offset.

**Cause.** The parser of PostgreSQL 18 replaces each expression that equals a key, including a cast's type modifier, with a reference to that key. Its planner undoes this if the key reads no column, but `GroupingTranslator` did not.

**Fix.** Such a reference is translated as the key's expression, unless that is volatile or returns a set. A LIMIT and a frame offset match no key of their own query.

**Test.** `CasesTest` with `cases/grouping.sql`.

**Cost.** An uncorrelated subquery that is a key is evaluated once for each use.

**A wrong reference.** Over no rows, PostgreSQL 18.6 returns NULL for `count(*) + 0` beside the ROLLUP key 0. Crosswind returns 0.
