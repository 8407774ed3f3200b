# exactness-lead-column-size: `pg_column_size` measured the node's copy

**Found by** an independent test of exactness, as a lead.

**How it showed.** A compressed text of 1,156 bytes had the size 100,004, short values had three bytes too many, and
`pg_column_compression` was NULL.

**Cause.** These functions ran on the node, on a value that had travelled as text.

**Fix.** The call becomes a column of its argument's scan (`StorageFunctions`). A call that may see a stored value, but cannot move there,
fails with 0A000. That includes whole rows: `ROW(...)` at the source was tried, but differed from `t.*` above a join,
and need not treat out-of-line values alike. The size of a computed value may differ by its header's three bytes, as between PostgreSQL's plans.

**Test.** `CasesTest` with `cases/column-storage.sql`; `SourceSemanticsTest.storedSizeIsRefusedForAValueThatHasLeftItsTable`.

**Cost.** The refused calls.

**Two refusals removed.** A later independent test met 0A000 for `lag(body)` and for a column of `unnest`. The size of `lag(x)` is now the `lag` of the size of `x`, and
likewise for `lead`, `first_value`, `last_value` and `nth_value`, unless there is a default. A table function's scalar result is never compressed. Merely allowing that call
gave three bytes too many, because PostgreSQL shortens the header when it stores the result. It is now measured inside a `ROW`, which does the same. The same case file tests both.
