# sources-47: a provisional catalog still answered casts of `real`

**Found by** an independent test of the fix of operations-46.

**How it showed.** `x::text` was 0.1, and 0.10000000149011612 once a partition with `double precision` had been imported.

**Cause.** The check exempted every cast. It also missed aggregates and window functions over `real`, arrays of it, and the rounding functions, which take
an integer as `double precision`.

**Fix.** Only a cast to `double precision`, and the functions that count or select values, are exempt. The rounding functions are listed.

**Test.** `FirstImportTest.refusesOnlyTheQueriesWhoseAnswerTheMissingSourceCanChange`, which failed without the fix.

**Cost.** These queries too fail with 57P03 until that source's first import.
