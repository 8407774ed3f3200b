# clients-102: `statement_timestamp()` was later than `now()` in a write

**Found by** an independent test of recent fixes.

**How it showed.** `UPDATE copy SET past = statement_timestamp()` violated a domain's `CHECK (VALUE <= now())`.

**Cause.** The write is a later statement of its private transaction.

**Fix.** `INSERT`, `UPDATE` and `DELETE` read `now()` instead, as do the defaults and constraints that they or `COPY` evaluate.
DDL uses `LEAST(LEAST(now()))`, which is replaced with the original call when the definition is read.

**Test.** `TemporaryTableTypesTest.statementTimestampEqualsNowInAWrite`, `statementTimestampEqualsNowInTheDefaultOfANewColumn` and `alterTableKeepsStatementTimestampInTheDefinition`, which failed without the fix.

**Cost.** The catalog shows a client's own `LEAST(LEAST(now()))` as `statement_timestamp()`, which has the same value.
