# exactness-70: `pg_column_size` returned wrong numbers

**Found by** an independent test of recent fixes.

**How it showed.** For `FROM notes, upper('abc') x` it gave 4 instead of 7. For `lag` with a random offset it measured another row. Both had been refused before the fix of [the lead](bug-exactness-lead-column-size.md).

**Cause.** That fix treated every function in `FROM` like a set-returning one, and copied a window call with its volatile arguments.

**Fix.** Both are refused again (0A000).

**Test.** `SourceSemanticsTest.storedSizeIsRefusedForAValueThatHasLeftItsTable`, which failed without the fix.

**Cost.** The refused calls, including those beside another volatile call over the same window.
