# K19, K27, K70: queries stall under faults on starved cores (open)

**Found by** fault runs at a load above 130, and one on two shared cores.

**How it showed.** Acknowledged queries had no final state after 90 s (K19). Telemetry's locks blocked for 2.7 s, and a send window for 5 s (K27). CI's fault run disables the optimizing compiler since a run with 25 stalled queries (K70).

**Cause.** Starved nodes count as failed, so their queries run again and add load. A lock whose first waiter is a virtual thread without a carrier blocks the others.

**Fix.** None was tried. bug-history-1.md fixes one cause of a query that never ends.

**Test.** `OpenOverloadBugsTest.nodeOnAStarvedCoreStaysAlive` shows that a starved node counts as failed. The stall did not repeat. CI's command with the optimizing compiler, on two cores of its own, had no violation in 314 acknowledged queries. Nor had 24 faults on three cores, three of them kills of all nodes, in 713; the longest takeover took 36 s. A later run of CI's command with that compiler, on three cores, had none in 282. Shared cores were not tried.

A run at 15 queries a second on two cores, with 14 pauses and cuts, had no violation in 920 acknowledged queries, but short queries took 18 s at the median and up to 76 s. K27 repeated in its flight recording: platform threads waited for locks for up to 8.1 s in `ClusterTelemetry`, 5.6 s in `SnapshotLease`, 3 s in a send window and 1.9 s in `CommandBatcher`, on the thread of all timeouts. Stalls also appear when outages of the quorum follow each other; see bug-K69.md.
