# engine-10: windows with the same keys saw peers in different orders

**Found by** an independent test of the execution engine.

**How it showed.** The difference between a closing and an opening balance was not the row's amount in 56 of 60 rows.

**Cause.** Each window clause was an operator with a sort of its own.

**Fix.** Clauses with equal PARTITION BY and ORDER BY become one operator, whose calls have their own frames. No rule or stage boundary can
separate them.

**Test.** `CasesTest` with `cases/windows.sql`.

**Cost.** It saves a sort. Aggregates with different frames are no longer divided into ranges of their order. Not measured.
