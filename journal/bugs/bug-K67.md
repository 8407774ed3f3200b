# K67: no test merged a burst behind a lock

**Found by** a review of the test history.

**How it showed.** `MergedScanTest` had been changed to queue its burst behind sleeping statements.

**Cause.** By the code, the original waited for exact queue lengths. Once the locked statements have run for 1 s, the scheduler grants another slot, whose merged members leave the queue, so on a slow machine that length never came.

**Fix.** The burst behind a lock is back beside the newer test, with the original assertions. Its wait also ends once a merged statement has reached the lock.

**Test.** `MergedScanTest.mergesABurstThatWaitsBehindALock`.

**Cost.** None.
