# sources-8: rows left before their statement's DDL check

**Found by** an independent test of the source connectors.

**How it showed.** A join with a LIMIT succeeded with 100,000 NULL amounts while a migration replaced that column.

**Cause.** Only the last batch waited for the check. A LIMIT finished on earlier batches and cancelled the statement.

**Fix.** `CheckedOutput` releases no batch before a check. At the second batch the statement holds its locks, so the control connection compares the tables then. If a function, a policy's subquery or a foreign table makes the inputs unknown, the rows are spooled until the final check.

**Test.** `SourceChangeTest.releasesNoRowOfAChangedTable`, and `streamsCheckedRowsBeforeTheStatementEnds` for the other side.

**Cost.** One round trip from the gateway to the server for each statement with more than one batch. A statement with unknown inputs no longer streams, and its rows pass through a second spool.
