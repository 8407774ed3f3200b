# exactness-22: `pg_column_size` was refused in windows, and wrong under a length cast

**Found by** an independent test of the fix in bug-exactness-lead-column-size.md.

**How it showed.** It failed with 0A000 in a window call, beside an ordered aggregate and under `COLLATE`. The size of `note::varchar(20)` was 7
instead of 4.

**Cause.** Those operators took no computed column. Every call counted as building a new value, but a length cast returns an operand that fits.

**Fix.** Only frame offsets and direct arguments still take none. A length cast is refused. So are `coalesce`, subscripts and outer columns, as
docs/sql.md now says. Another function that returns its operand, such as `replace` without a match, still measures the node's copy.

**Test.** `CasesTest` with `cases/column-storage.sql`; `SourceSemanticsTest.storedSizeIsRefusedForAValueThatHasLeftItsTable`.

**Cost.** The refused calls.
