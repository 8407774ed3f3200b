# clients-143: a write evaluates a temporary table's virtual columns (open)

**Found by** an independent test of the SQL clients. 0.2.0 fails too.

**Symptom.** On PostgreSQL 18, an `INSERT` fails with 22012 if the expression of a `VIRTUAL` column divides by zero. PostgreSQL fails only when the column is read.

**Cause.** `TableEditor.readTable` reads all columns, because queries get the rows as constants.

**No fix was tried.** Each query would have to evaluate the expression instead.

**Test.** `TemporaryTableDefinitionTest.insertDoesNotEvaluateAVirtualColumn` is expected to fail.
