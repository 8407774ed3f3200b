# operations-39: SIGTERM broke a running download

**Found by** an independent test of the operator's procedures.

**How it showed.** The connection ended after 8 of 47 MB.

**Cause.** The drain waited only for queries and stages.

**Fix.** It waits for downloads too, within the same 20 s.

**Test.** `DownloadDrainTest.finishesARunningDownloadBeforeTheNodeStops`.

**Cost.** A restart can take longer.
