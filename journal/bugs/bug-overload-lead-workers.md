# Parallel workers of the private PostgreSQL were outside its memory limit

**Found by** an independent test of overload, from the code.

**How it showed.** A worker held over 100 MB under a limit of 64 MB, and its statement ran on.

**Cause.** The monitor summed only the backends to which the node is connected.

**Fix.** It adds each worker's private memory to that of the leader in its process title. Shared hash tables are still bounded only by `work_mem`.

**Test.** `BackendMemoryMonitorTest.countsTheMemoryOfParallelWorkers`.

**Cost.** One more file is read for each process of the server, ten times a second while a statement runs. Not measured.
