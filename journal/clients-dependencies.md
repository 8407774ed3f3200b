# What a saved view or temporary table depends on

## Problem

Both are stored as text, which the private PostgreSQL parses again under each later catalog. A source cannot know of them, so it allows DDL that
PostgreSQL would refuse or follow by OID. Three classes detected changes of definitions, labels and attributes. Each had its own catalog query and its own
call, some before the view's creation and some after it. They started from `pg_depend`, which lacks the types of the columns that a view reads. Four
wrong answers had that cause or its neighbor, IDs from one source only: bugs/bug-history-170.md, -171.md, -163.md and bugs/bug-exactness-171.md.

## Design

One query (`TypeUsage`) reads how a relation uses each type. `Dependencies` records that at the definition. `DependencyCheck` runs the same query on the
view as it was just created again, and compares.

| Usage | Must stay |
|---|---|
| The text has the type's name | Its definition, apart from what `ALTER` explains |
| A literal may contain an enum label | The label's ID, at every source |
| A field is selected | That attribute's name and number, at every source |
| A function in `FROM` returns the type | The attributes, as a prefix |
| The same with `WITH ORDINALITY` or a second function; a literal or `ROW` constructor; a temporary table | All attributes |

Checking after the creation is what makes IDs from every source usable. When one of two sources changes a shared type, it gets another logical name, and
only the created view tells which of the two it uses. A check of all catalog types would fail the views of the unchanged source too.

The columns of a logical table have no numbers, so a stored value of its row type cannot be checked. New views and temporary tables with one are refused
(0A000). `NULL` and the empty array have no fields, so `jsonb_populate_record(NULL::orders, ...)` and `coalesce(array_agg(o), '{}')` remain allowed.

## Options

| Option | Result |
|---|---|
| One fingerprint: every composite type in the tree must keep all its attributes | Prototyped. It fixes the three attribute cases, but `SELECT (address).city` fails after any `ADD ATTRIBUTE`. Three existing tests had to expect 55000, and a fourth broke on a widened type. Rejected. |
| A hash of the table's definition | Too coarse: bugs/bug-clients-160.md. |
| **Dependencies by usage** | Chosen. `pg_depend` already has the selected fields. Those four tests pass unchanged. |
| A new stored list in place of the three components | Not built. The log's messages are append-only, so the three would stay beside it, with a conversion. `Dependencies` wraps them, and the format keeps its version. |
| Refuse the row constants of views that 0.3.0 saved | Rejected: stored views must open. They keep 0.3.0's behavior, for which `ViewEditor.hasRowConstant` stays. |

## Earlier releases

No marker says which release recorded a view. `ViewMigration` reads the dependencies of each installed view once, and again after the catalog's types
change. It commits only what is missing, and never overwrites a saved meaning. A change from before the upgrade is not detected.

## Cost

A definition's dependencies take one catalog query, where they took four. A write of a temporary table runs none; it ran two if the table had a composite type.
Each view is read once more per process, and per change of types. A view stores the IDs of the labels and attributes that it uses for each source.
A temporary table, whose definition is in each of its queries, keeps only the first source's, and stages carry none. Times were not measured.

`ViewMigration` and the check of 0.2.0's results are in package `migration`, which needs `local` and `cluster`. `PositionalReader`, `DeliveryMigration` and
`MultirangeNames` use internals of `exchange`, `cluster` and `local`, which call them, so moving them would make cycles. Each runs only on an earlier release's data.
