# access-80: a query returned the sort column that a granted view omits

**Found by** an independent test of the changes since 0.2.0, which does not have the bug.

**How it showed.** A user with a grant only for `SELECT name FROM employees ORDER BY salary DESC` received the salaries from a WITH query that joined the view with a function.

**Cause and fix.** Those of [exactness-100](bug-exactness-100.md): the view's sort key took the position of the function's column.

**Test.** `CasesTest` with the granted view of `cases/subquery-order.sql`, which failed without the fix.

**Cost.** None known.
