# history-59: a read-only disk failed a query with 42501

**Found by** an independent test of the core under faults.

**Symptom.** A node's file system became read-only while a stage loaded its input into the private PostgreSQL. The query failed instead of moving to another node.

**Cause.** PostgreSQL reports EROFS as a missing privilege, which counted as the query's own, permanent error. So did its I/O errors.

**Fix.** A stage reports both as a transient 58030. It is retried, and the node drains once its disk probe fails.

**Test.** `StageExecutionTest.unwritableDataDirectoryIsATransientIoError`, which failed without the fix.

**Cost.** A file error that the probe does not notice is retried for up to 20 s.
