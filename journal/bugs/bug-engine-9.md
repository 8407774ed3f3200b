# engine-9: `JSON_TABLE` with an array column failed

**Found by** an independent test of execution on the nodes.

**How it showed.** A column of type `integer[]` gave 0A000.

**Cause.** Every column that PostgreSQL analyzes as `JSON_QUERY` was printed with `FORMAT JSON`, which only strings may have.

**Fix.** Other types get an explicit wrapper clause instead.

**Test.** `JsonTableTest`.

**Cost.** None.
