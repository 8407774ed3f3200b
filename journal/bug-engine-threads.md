# engine-threads: a short stage waited for the end of an endless one

**Found by** an independent test of the fixes for overload.

**How it showed.** Beside endless cross joins, another user's short join did not finish.

**Cause.** A task that yielded ran the earlier task on its own stack, so it resumed only when that task had ended.

**Fix.** A yielding task parks its thread and queues for a core again. Started tasks are limited to five for each core, plus one for each stage.

**Test.** `MorselPoolTest`.

**Cost.** More threads, and a context switch for each yield; not measured.
