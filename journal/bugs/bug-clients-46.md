# clients-46, clients-48: two mistakes in writes of temporary tables

**Found by** an independent test of the SQL clients.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| clients-46 | `ALTER COLUMN ... TYPE ... USING` stored 500 under `CHECK (v < 100)`. | Each CHECK was restored as `NOT VALID`, which a rewrite does not verify. | Before DDL, a CHECK is restored as valid if the stored rows still pass it. |
| clients-48 | `json_value(... RETURNING int)` in a write gave 25006. | The word was refused at any depth. | It is refused outside parentheses only. |

**Test.** `SessionEquivalenceTest#matchesPostgres` and `#acceptsTheReturningClauseOfAJsonFunctionInAWrite`, which failed without the fixes.

**Cost.** DDL evaluates the table's CHECK constraints once. Not measured.
