# clients-131: a write refused copied domain values beside an unrelated conversion (partly open)

**Found by** an independent test of recent fixes.

**How it showed.** `CREATE TEMP TABLE t AS SELECT x FROM items, unnest(tags, counts::bigint[]) u (x, y)` failed with 0A000 if only the source could check the domain of `tags`.

**Cause.** The fix of [clients-103](bug-clients-103.md) checked every column of a table function with any conversion.

**Fix.** It ignores conversions whose result cannot contain a domain.

**Open.** The fields that `jsonb_populate_record` copies from its first argument are still checked, because the data decides which ones the JSON overrides. Undoing the earlier fix would store invalid values.

**Test.** `ArrayAssignmentTest.insertCopiesDomainValuesBesideAnUnrelatedConversion`, which fails without the fix. `insertCopiesAFieldThatJsonDoesNotOverride` is expected to fail.

**Cost.** None.
