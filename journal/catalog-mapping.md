# Sources that have grown apart

## Problem
On twelve untidy regional databases, every fact table failed after `init`: `integer` against `bigint`, `varchar` against `text`,
one more enum label. A migration in one region took the table down everywhere, and its end changed every type's OID.

## Mapping
| Option | Verdict |
|---|---|
| A configured view with UNION ALL | Loses partition skipping and joins within partitions |
| Substitute expressions in the planner | Every rule would have to know each partition's expressions |
| **Each partition prints itself as a subquery with the logical columns** | Chosen. PostgreSQL flattens it, so renamed columns keep their indexes, and planners print one FROM item. |

A cast from `integer` to `bigint` hides the index, and without the cast arithmetic overflows differently. The subquery therefore has
both columns, and comparisons use the uncast one.

A missing column is NULL only if the configuration says so. As a default, renaming a column in one region would silently drop that
region from its sums. `init` lists such columns and says that it did.

`init` takes tables for copies if their rows hash alike. Above 100,000 rows it compares the first 1,000 in key order, because a
scan of every large partition would load the sources for hours. Copies that have drifted apart become partitions.

## Types
Enums of one name merge if the labels of one are a subsequence of the other's. Merging any two that share a label was rejected:
unrelated `status` types would merge, and neither source could then evaluate a filter on them. A source that lacks labels gets no
expression that names the type until its migration.

Deterministic OIDs would need PostgreSQL's binary upgrade mode, which refuses ordinary logins. Instead a node alters enums in
place, and drops only the types that changed and those built on them. For equal OIDs on all nodes, see bugs/bug-K12.md.

Extension types were opaque, so polymorphic operators applied to them: `ltree || text` concatenated text. PostgreSQL's own type
extensions are now installed on the node, in `public`. In `pg_catalog` they would have looked built in to the planner. IS DISTINCT
FROM, NULLIF and CASE cannot name their operator's schema, so node stages have `public` on their path. Other base types get a
concatenation and a JSON cast that fail.

A node checks a domain's constraints whenever it loads values, including an outer join's NULLs. It therefore gets only those that
stored values and NULL always pass, and a cast to a domain with any other constraint is refused.
