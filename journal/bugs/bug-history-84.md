# history-84: an expired result returned after a holder restarted

**Found by** an independent test of clocks, retention and overload.

**Symptom.** 410, then 200.

**Cause.** A restarted holder renews each file under two minutes old until it can read the log. Its downtime also counts for at most a
minute, so with any retention its copy can outlive the other one.

**Fix.** A holder deletes its copy before it reports the expiry. The node that answers 410 keeps a tombstone for 15 minutes. Before a
holder first serves a copy that it found at its start or got from a repair, it asks the live nodes for a tombstone.

**What remains.** Tombstones are in memory. A holder that was down during the 410 serves the result if the node that answered has
restarted too, or is unreachable. `expiredResultStaysExpiredAfterTheNodeThatReportedItRestarts` is expected to fail.

**Test.** `ReplicatedResultStoreTest.expiredResultStaysExpiredAfterItsOnlyHolderRestarts` and `resultThatExpiredWhileAHolderWasDownStaysExpired`.

**Cost.** A new message type. The first read of such a copy waits for one call to each live node, at most 2 s.

**Second fix.** The tombstones were a second authority beside the query log, and are deleted. The log's clock now decides the 410, as for small results. Files stay longer by the retention, at most two minutes, and a missing file is 410 only once every node has answered. `ResultExpiryTest` replaces the expected failure. An expired result is 503 on a node that needs the leader to confirm its age and has none.
