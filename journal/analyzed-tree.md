# Planning from PostgreSQL's analyzed tree

## Problem
The planner parsed the text that PostgreSQL deparses. That text is meant for people and for `pg_dump`, and loses or changes meaning:

| Query | What the text did |
|---|---|
| `extract('<crafted field>' FROM x)` | PostgreSQL 15 prints the field without quotes, so a string became SQL after the grants were checked |
| `SELECT k, k ... GROUP BY ROLLUP (1, 2)` | Two grouping columns became one |
| `to_jsonb(s)` over two columns named `id` | The second became `id_1` |
| A view under `ORDER BY id` | A second analysis bound the name to an output column |
| `numeric_column = bigint_column` | The cast was not printed, so Java compared `2.0` with `2` as text |

Each fix was one more check of the text. Types cost a further round trip for each expression.

## Options
| Option | Verdict |
|---|---|
| Keep the text, and check it by analyzing it again | Built as a stopgap. It catches changed relations, but no changed meaning. |
| Read the tree, and let PostgreSQL print each scalar with `$n` for its columns | Rejected without building it. The planner needs the operands of comparisons, casts and calls, so most nodes need a Java form anyway, and splitting the printed text at `$n` is parsing it. |
| Read the tree, and decode constants' bytes in Java | Rejected: every type needs its own decoder, also those of extensions. |
| Read the tree, translate every node, and let PostgreSQL print only the constants | Chosen. One more round trip prints all constants of a query. |

`pg_get_expr` takes only a `pg_node_tree`, so the private PostgreSQL binds it to `text` a second time. A malformed tree can crash
the server, so only the owner's connection may call that function, and it gets only `CONST` nodes that PostgreSQL itself wrote.

## What the translation decides
| Subject | Decision | Why |
|---|---|---|
| Collations | The operands of an operation have at most one collation that is not the default, and the translator adds `COLLATE` until that holds. | Whether a collation is explicit changes when a rule replaces a variable with its value. `x = y` would then fail or use another collation. |
| Row constructors | They print as `ROW(...)::record`. | After a substitution, `x = y` would compare the fields one by one, with other rules for NULL. |
| Whole rows | A row of the columns, under a `CASE` on a marker column if the query has an outer join. | No composite value has to travel between stages. |
| Columns that a grouped primary key determines | They become keys, or `(array_agg(x))[1]` if the type may lack equality. | The earlier `min(x::text)` lost digits and zones under some settings. |
| `SEARCH` and `CYCLE` | Rewritten to plain columns, as PostgreSQL's rewriter does. | Recursion has one form. |
| A materialized `WITH` query | Ends in `OFFSET 0`. | It can then be inlined without letting a failing condition into it. |
| Chains of `UNION`, and lists of rows after `IN` | Flattened by a reader that does not recurse. | PostgreSQL nests one node for each element. |

PostgreSQL 18 replaces grouped expressions with references to a range table entry. The translator expands them again, so all
versions take one path.

## Printing
Each operator adds its clause to the SELECT of its input, unless that changes the meaning. These cases need more than nesting:

| Case | Printed as |
|---|---|
| An aggregate of only outer columns, which PostgreSQL would move to the outer query | A `FILTER` on a column of a one-row FROM item |
| A working table inside a subquery or an outer join, which PostgreSQL refuses | A `WITH` query of the step that reads it once |
| `ANY` with an arbitrary test | `true = ANY (SELECT test ...)` |
| A null-safe join, which PostgreSQL cannot hash | `ARRAY[a] = ARRAY[b]` |
| An expression of over 300 characters with several uses | A subquery with `OFFSET 0`, so that neither side repeats it |

Queries without sources, such as those of `psql`'s `\d`, also run as printed algebra. The filters that hide catalog rows are
therefore applied to the algebra, and no deparsed text remains.

## Checks
`RoundTripTest` runs a query and its printed algebra on one PostgreSQL, before and after the rules.

| Corpus | Queries | Differences |
|---|---|---|
| Its own cases, on PostgreSQL 15, 17 and 18 | about 100 | 0 |
| Generated, first run, before any rule | 4,998 | 24: 23 from `SELECT DISTINCT ON (x) FROM`, which needs a column, and one in row order, probably among ties |
| Generated, 8 schemas, with that fixed | 5,600 | 0 |
| TPC-H and TPC-DS | 22 and 103, less those that fail or time out in PostgreSQL | 0 |
| System views, and the queries of `psql` and of browsing tools | 172 | 0 |

Since that first run, the test compares row order only for its own cases. The generator did not find that `FILTER` of a window call cannot hold an aggregate; the engine's random operator trees did.
PostgreSQL 16 was not run, because the build at hand lacks ICU, which the test's schema needs.
