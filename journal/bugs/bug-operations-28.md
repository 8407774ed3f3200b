# operations-28: a node claimed results whose directory was deleted

**Found by** an independent test of the operator's procedures.

**How it showed.** They were not repaired, and the next replacement lost them.

**Cause.** The repair asked an index in memory, and only a start created the directory.

**Fix.** A copy counts only if its file exists. A missing directory is created again, which starts a repair.

**Test.** `ReplicatedResultStoreTest.restoresADirectoryThatIsDeletedWhileTheNodeRuns`.

**Cost.** None.
