# engine-5: a window aggregate failed on a row outside every frame

**Found by** an independent test of execution on the nodes.

**How it showed.** `sum(cost / parcel_count)` over the preceding seven days failed with 22012 because of the last day.

**Cause.** `FrameAggregate` evaluated the argument and the filter for every row.

**Fix.** It evaluates them only for rows that are in some frame.

**Test.** `cases/node-values.sql` of `CasesTest`.

**Cost.** One more pass over the frame bounds; not measured.
