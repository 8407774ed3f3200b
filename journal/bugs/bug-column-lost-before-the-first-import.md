# `SELECT *` omitted a column that one source lost before its first import

**Found by** a review of the documented limits.

**How it showed.** One source renamed or dropped a column, and then the cluster started for the first time. The table silently lacked that column.

**Cause.** [`KnownColumns`](../catalog-renamed-columns.md) begins with the first import, so the column looked like one that the source had yet to add.

**Fix.** The earlier reasoning overlooked that the source keeps a record. A dropped column leaves its number unused, and a renamed one keeps its number and type. `EarlyColumnLosses` marks the column as lost where its number is dropped, or has a name that the other source lacks.
Of two names, the table gets the more common one. A source that has merely not reached that number still has the column to add, so rolling additions and private columns work as before.

**Not detected.** A drop at a source whose columns were added in another order, that was restored from a dump since, or that is MySQL. Its catalog equals that of a table that never had the column.

**Cost.** If every other source has dropped a column at the number of a private one, or has a private one of the same type there, `SELECT *` fails with `42703` until `optional_columns` lists it.

**Test.** `IncompleteCatalogTest.star*`, of which the one with a rebuild is expected to fail.
