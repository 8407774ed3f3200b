# engine-3, engine-15: a window failed at its largest partition

**Found by** an independent test of execution on the nodes.

**How it showed.** A moving average over a partition of a million rows failed with 54000 (engine-3), and `first_value` of a 4 kB text over 306,000 rows with 53200 (engine-15).

**Cause.** The window released its rows once every partition's input fitted, so the stage could no longer restart when a result did not. The limit on a batch's digits was applied to a whole partition.

**Fix.** A window withholds its rows until its last partition, and computes results in slices.

**Test.** `SmallHeapTest.movingAverageOfALargePartitionHasNoDigitLimit` and `windowRestartsWhenALaterPartitionExceedsTheMemory`.

**Cost.** The first row of a large window comes later, and its rows pass through one more spool. Not measured.
