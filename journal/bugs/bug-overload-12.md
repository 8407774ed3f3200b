# overload-12: a short stage waited for the end of a long one

**Found by** an independent test of the fixes for overload.

**How it showed.** Beside one join of several minutes, other users' short joins reached their timeout.

**Cause.** A task that yielded ran the earlier task on its own stack, so it resumed only when that task had ended. After four such levels, a thread stopped yielding.

**Fix.** A yielding task parks its thread and queues for a core again. Started tasks are limited to five for each core, plus one for each stage.

**Test.** `MorselPoolTest`.

**Cost.** More threads, and a context switch for each yield; not measured.

`OperatorEquivalenceTest.shortStageRunsBesideEndlessJoinsWhichStopWhenCancelled` waited for exactly four busy threads. A task that yields now keeps its thread, so the count could pass four between two polls. The test waits for at least four.
