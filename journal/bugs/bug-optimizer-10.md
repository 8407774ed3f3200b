# optimizer-10, optimizer-21, access-1, access-14, optimizer-12: users' expressions ran on the rows that a granted view hides

**Found by** independent tests of the optimizer and of access control.

**How it showed.** A user with a grant on only a filtering view read hidden values from error messages, or by bisection on whether a query
failed. The failing expression was a constant under CASE (optimizer-10), an aggregate argument or sort key (optimizer-21), a function in
FROM, a column below an outer join or a select-list subquery (access-1), or a condition above a view with EXCEPT (access-14). A key filter
also carried a failing cast below the join of a MATERIALIZED query (optimizer-12).

**Cause.** The barrier was removed unless a heuristic found a failing filter or join condition above it, and the same heuristic decided what
could pass it. A key filter is optional, so a plan that applied it only to the subtracted input made the view yield hidden rows.

**Fix.** No rule removes a barrier, and only the forms in `Leakproofness` pass one. Further leaks of the same kind were reproduced and
closed:
- Key filters added rows through anti joins, outer joins and grouped unions. Inside a barrier they now follow only inputs whose reduction
  removes rows.
- A stage of the private PostgreSQL took keys and subquery values from datasets below a barrier.

An outer query's column may enter a barrier only if nothing can replace it with a failing expression (`FallibleVariables`), and the printer
merges only leakproof values into a barrier's select list. Neither was seen to leak. Clock arithmetic with small constants is on the
allowlist, so that a recent period of a view still uses an index.

**Test.** `CasesTest` with `cases/barriers.sql` and `cases/guards.sql`. `RulePlanTest` and `RewriteConditionTest` check what still passes.

**Cost.** Joins, partial aggregates and limits no longer move across a granted view or a WITH query that PostgreSQL materializes, and
conditions such as LIKE stay above them. They still run at the source where they did. Not measured.
