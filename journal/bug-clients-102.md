# clients-102: `statement_timestamp()` was later than `now()` in a write (partly open)

**Found by** an independent test of recent fixes.

**How it showed.** `UPDATE copy SET past = statement_timestamp()` violated a domain's `CHECK (VALUE <= now())`.

**Cause.** The write is a later statement of its private transaction.

**Fix.** `INSERT`, `UPDATE` and `DELETE` read `now()` instead, as do the defaults and constraints that they or `COPY` evaluate.

**Open.** In `ALTER TABLE` the two still differ. The same replacement would change the stored definition.

**Test.** `TemporaryTableTypesTest.statementTimestampEqualsNowInAWrite`, which failed without the fix. `statementTimestampEqualsNowInTheDefaultOfANewColumn` is expected to fail.

**Cost.** None known.
