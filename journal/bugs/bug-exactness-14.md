# exactness-14: a negated constant became a column position

**Found by** an independent test of exactness.

**How it showed.** `ORDER BY -priority` of a subquery's constant column failed with 42P10. With two negations, the source sorted by its first
column, and LIMIT returned other rows.

**Cause.** The printer took any text with a parenthesis for an expression. PostgreSQL's grammar folds `(- (- 1))` into a literal.

**Fix.** A literal inside parentheses and negations is computed in a subquery, like a bare one. The first fix covered only ORDER BY; the
generator of `preconditions.sql` then found the same error in GROUP BY and DISTINCT.

**Test.** `CasesTest` with `cases/null-constants.sql`.

**Cost.** None expected; not measured.
