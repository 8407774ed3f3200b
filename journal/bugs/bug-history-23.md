# history-23: a lock wait was learned as a congested link

**Found by** an independent check of clients' records.

**How it showed.** A 3 s lock gave `network_ms` 3,264, and the next query of another table was estimated at 22 s instead of 1.5 s.

**Cause.** The server's time counted from the portal's creation, which follows the parser's locks. All other time was the network's.

**Fix.** If the monitor has seen the statement wait for a lock, the time before the portal is queue time. That interval cannot always be, because it includes the upload of parameters. A wait too short to be sampled (about 0.3 s) is still the network's.

**Test.** `SourceChangeTest.countsALockWaitAsQueueTime`.

**Cost.** None.
