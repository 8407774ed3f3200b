# history-80: a small result could not be copied beside an export

**Found by** an independent test of slow links.

**Symptom.** At 8 Mbit/s, HTTP queries failed with 57P03 after 45 s while an export or a repair ran.

**Cause.** A chunk's timeout counted only its own file, but the chunk waited behind those of other uploads. Each retry joined the queue's tail.

**Fix.** The timeout counts all unanswered chunks for that node, up to a limit (bug-history-81.md).

**Test.** `ResultReplicatorTest`.

**Cost.** Small results still wait behind large ones. Beside other uploads, a chunk that a reconnection has lost is sent again later.
