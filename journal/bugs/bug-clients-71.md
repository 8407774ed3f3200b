# clients-71: one `INSERT ... SELECT` had two values of `now()`

**Found by** an independent test of the SQL clients.

**How it showed.** With `b DEFAULT now()`, `INSERT INTO t (a) SELECT now()` stored `a <> b`.

**Cause.** The rows are inserted after their query, in another transaction of the private PostgreSQL.

**Fix.** For that write, the clock calls in the table's defaults and constraints, and in `ON CONFLICT`, are replaced with the query's time.
A literal such as `'now'` in `ON CONFLICT` is not replaced.

**Test.** The script with `DEFAULT localtimestamp` in `TemporaryTableTest`, which failed without the fix.

**Cost.** One more statement in the pipeline of such a query if it reads no source. Not measured.

**First attempt.** Every stream kept its query for that time, and with it a catalog. `LongSessionTest.retainsNoCatalogInIdleSessions` caught that; only the input of a temporary table keeps it now.
