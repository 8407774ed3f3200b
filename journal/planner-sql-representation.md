# How the planner represents SQL

## Problem

The planner must move parts of any SELECT to other servers without changing their meaning. A round trip through
a general SQL library had silently changed 15 of 252 test answers, so the input is PostgreSQL's own deparsed text,
and the question was how much of it to understand.

## Options

| Option | Outcome |
|---|---|
| Flat token lists per clause | Enough for filter and projection pushdown. Not built: every later rewrite needs to match equalities, casts and aggregate calls, and would parse them again. |
| A full expression grammar | Not built: each of some 40 node types would need a parser and a printer that agree with every server version. |
| A dozen interpreted node kinds, and a template (text around operands) for the rest | Chosen. Canonical text parenthesizes every operator and writes keywords in upper case, so there is no precedence and no keyword list. |

Three normalizations in the parser removed most special cases from the optimizer:

- **Aliases are unique in the statement.** A column is free in a subtree exactly if its alias is not defined
  there, so correlation, substitution and flattening need no scopes.
- **FROM is a left-deep list.** Inner join conditions go to WHERE, RIGHT becomes LEFT, and a nested outer join
  becomes a derived table. Each rewrite handles "inner entry" and "left entry with its ON list", and nothing else.
- **Whole-row references become a column of a wrapper subquery.** `ROW(a.x, a.y)` in place would not be NULL
  when an outer join extends the row.

Types come from the private PostgreSQL, asked about the expression with its operands replaced by typed NULLs.
That text has no constants and no table names, so its cache hits across queries.

## What went wrong

The 31 freight templates and 22 TPC-H queries matched on the first run. The larger suites found these:

- `A UNION B ORDER BY 1 LIMIT 100` gave the clauses to B (TPC-DS query 49; wrong rows). PostgreSQL parenthesizes
  a branch that has its own.
- Printing inner joins as `CROSS JOIN` made sqllogictest's many-table joins run past a 20 s timeout. PostgreSQL
  reorders at most `join_collapse_limit` (8) explicit joins, but any number of comma-separated items.
- `COLLATION FOR (x)` ended the target list at `FOR`, and the rest of the list was dropped. The parser reads FROM
  before the targets and so had two opinions of where they end. It now fails unless they agree.
- Unique aliases made a subquery in GROUP BY differ from the same subquery in the target list.
- For `(a FULL JOIN b USING (id) AS u) FULL JOIN c USING (id)`, the text that we receive gave the wrong value
  for `u.id`: both merged columns are a bare `id`. It is refused.
