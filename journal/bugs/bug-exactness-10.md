# exactness-10: a pivot with hundreds of averages failed with 54011

**Found by** an independent test of exactness.

**How it showed.** 560 standard deviations over two partitions exceeded a source's limit of 1,664 output columns.

**Cause.** Each call has up to three partial columns, and nothing counted them.

**Fix.** An aggregate is not split if its partial step would have over 1,600 columns.

**Test.** `CasesTest` with `cases/grouping.sql`.

**Cost.** Such a query fetches its rows. Not measured.
