# history-21: one large parameter blocked the log on a slow link

**Found by** an independent check of clients' records under faults.

**How it showed.** At 2 Mbit/s, a query with 2.5 MB of parameters was always refused, and lookups waited or were refused for 20 s.

**Cause.** The save was one entry, which outlasted its timeout, was sent again, and delayed every later entry.

**Fix.** A command over 96 KiB is committed in parts, one at a time, and then executed. Looking up a running query no longer transfers its parameters, and a takeover's timeout grows with them.

**Test.** `ClusterTest.savesLargeParametersInSmallEntriesAndPassesThemToATakeover`, `ClusterStateTest.executesRepeatedPartsOnceAcrossSnapshots`.

**Cost.** One commit for each 96 KiB.
