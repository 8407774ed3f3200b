# engine-1: ORDER BY returned unordered rows if the select list had a subquery

**Found by** an independent test of the execution engine.

**How it showed.** 300,000 sorted rows with a costly select list arrived in interleaved runs.

**Cause.** The private PostgreSQL was kept from scanning an input in parallel only if the stage had no other input.

**Fix.** The planner marks a stage that has an ordered input, and none of its single-producer inputs is scanned in parallel.

**Test.** `CasesTest` with `cases/windows.sql`.

**Cost.** Such a stage uses one core. Not measured.
