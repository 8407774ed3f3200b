# history-30: an expired result returned after a restart

**Found by** an independent check of clients' records under faults.

**How it showed.** 410, then 200.

**Cause.** A repaired copy's age was only in memory.

**Fix.** It is stored as the file's modification time.

**Test.** `ReplicatedResultStoreTest.keepsTheAgeOfARepairedCopyAcrossARestart`.

**Cost.** None.
