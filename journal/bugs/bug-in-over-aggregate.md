# A source computed an uncorrelated aggregate below `IN` for each row

**Found by** an independent test of this release's fixes. 0.4.0 has it too.

**How it showed.** `WHERE id IN (SELECT count(*) / 10000 FROM generate_series(1, 3000000))` over 1,000 rows reached a timeout of 30 s. With `=` it took 0.4 s.

**Cause.** A semi or anti join is printed as `EXISTS`, and its condition became the aggregate's `HAVING`. PostgreSQL runs such a subquery once for each outer row.

**Fix.** If the condition tests no group key, or the aggregate has grouping sets, the aggregate is a subquery of its own below `OFFSET 0`, which PostgreSQL joins. A condition on a key stayed, because it can use an index.

That left the commonest form, `IN (SELECT k FROM t GROUP BY k HAVING count(*) > 1)`, quadratic wherever `k` has no index or few values. The generator of real overruns found it in its first 2,000 queries: 19,000 rows reached a timeout of 30 s.
The condition now stays only if it is an equality on a key that leads an index and has at most 100 rows for each value. Otherwise the plan is the one that PostgreSQL has for `IN`.

**Test.** The last two cases of `source-evaluation.sql`.
