# clients-13: a completely answered query ended as cancelled

An independent test of the SQL clients found it. It showed with asyncpg's `fetchval` in a transaction.

**Cause.** Reading stopped at the row limit, before the end of the rows, and closing the portal cancelled the
query.

**Fix.** If the limit falls at the end of a batch, `RowStream` reads on in the background. It waits 100 ms for
the end, to send the second notice, and a close waits 1 s before it cancels. Blocking was rejected, because a
slow query would delay rows that are complete.

**Test.** `ProtocolRobustnessTest#succeedsQueryWhoseLastRowFillsTheRowLimit`.

**Cost.** Those waits, when further rows are slow to come.
