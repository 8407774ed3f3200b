# Source groups, and members that differ

**Problem.** Sixty databases of 101 tables needed 6,457 lines of YAML. While one source was reloaded, all 45 lookups of other partitions failed, because a missing table made the logical table unavailable.

**Groups.** The parser expands `group` into partitions, so the planner, the query log and the proofs see nothing new. Two things depend on the sources and are resolved when the catalog is merged:
the names behind `all_tables`, and the candidate of a column list. Derived values are the constants of a CHECK constraint, accepted only if the existing prover confirms them, so reading the constraint's
text can miss values but never skip rows.

**A missing table.**

| Option | Outcome |
|---|---|
| Fail the logical table | The outage above |
| Omit the partition | Totals are silently wrong |
| A placeholder under a name that no source has, as before a first import | Nothing confirms its values. The table can return with other ones, and a lookup would miss its rows until the next poll. |
| A placeholder under the real name, with the definition hash 0 | Chosen. The ordinary confirmation of a proof then checks that the table is still missing, and the ordinary table check fails a statement that reads it, or has it planned again if it is back. |

The first version took 40 s to fail: 42P01 from a source means "refresh and retry". The error now has a cause that ends the query at once. A table that the role may not read first counted as missing, as it does in
an import, because a restore grants privileges last. But it can hold rows with any values, and lookups silently missed them, so the proof now fails the query. Declared values likewise skipped a table that was in two other schemas, so they need a known schema (`PlaceholderPartitionTest`). A member that has never had the table has no values, so every query fails: assuming that it holds no other member's values would be a guess.

**A missing column.** The columns that all members have would let one lagging member remove a column from every query. All columns of any member would make `SELECT *` fail throughout each rolling
`ADD COLUMN`, and a plain majority would for its second half. So a member that lacks a column does not remove it if most members had it before that member was first seen; `KnownColumns` records those times, and nodes keep
the earliest. Clocks decide only between a new column and a new member within their skew, and either outcome is an explicit error, not a wrong row.

**Limits.** A column that a migration is still adding is unknown even to a query of a migrated member, unless `columns` or `optional_columns` lists it.

**Test.** `SourceGroupTest`.
