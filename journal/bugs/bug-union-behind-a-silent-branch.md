# A union's later branches filled the spill space behind a silent one

**Found by** a test of [paused exports](../execution-paused-statements.md).

**How it showed.** An export whose first branch took 45 s for its first row failed with `53100`.

**Cause.** After 30 s of silence the later branches went on, in case the current one needed their connections. The union could not tell that from a branch at work.

**Fix.** The coordinator can: `UnionMonitor` tells the union while a stage below its current input is running. A chunked scan counts only while it advances, because it also runs while it waits for a connection.

**Test.** `PausedExportTest.pausesALaterBranchBehindOneThatIsSilentForLong`.

**Cost.** A split statement whose other part waits for a paused branch's connection is released after 10 minutes instead of 30 s, and a waiting chunked scan after up to 90 s instead of 60.

**What remains.** Behind a branch that waits for a connection, or is silent for 10 minutes, the later ones must still fit. That has no test.
