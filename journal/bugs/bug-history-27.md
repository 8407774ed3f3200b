# history-27: other users' exports failed a SQL export

**Found by** an independent check of clients' records under faults.

**How it showed.** 08006 while 16 results were being copied over the same link of 4 Mbit/s.

**Cause.** A chunk that waited 15 s in the local queue counted as stalled.

**Fix.** No chunk is stalled while it waits for a link that delivers bytes.

**Test.** `ReliableStreamTest.waitsLongerForAChunkWhileItsLinkDeliversBytes`.

**Cost.** None.
