# clients-144: `INSERT ... SELECT` fails with an empty select list (open)

**Found by** an independent test of the SQL clients. 0.2.0 fails too.

**Symptom.** `INSERT INTO t SELECT FROM customers` fails with 42601. PostgreSQL inserts rows of defaults.

**Cause.** The query's rows reach the write as one array for each column, so `formatSelect` returns an empty `ROWS FROM ()`.

**No fix was tried.** `ConstantRows` has no row count, and the limit of 32 MiB counts only values, so such rows would need a limit of their own.

**Test.** `SessionEquivalenceTest.insertsRowsWithoutColumns` is expected to fail.
