# history-35, history-36, history-37: a skipped partition's proof did not hold in the snapshot

**Found by** an independent check of the fixes under faults.

**Symptom.** One transaction dropped a partition's constraint, and inserted a row there and in a second table. A query saw only the
second row. Its snapshot was taken late or again (history-35), the control connection had just been terminated (history-36), or
the source's gateway was paused (history-37).

**Cause.** The fix of K6 confirmed proofs once, outside the snapshot. One failed read, or 4 s without a gateway, counted as an
outage, in which a source keeps its proof.

**Fix.** Every statement verifies, in its snapshot, the proofs of the query's other partitions at its source. A takeover adopts only
stages that have done so. The check reads the dependency hash of bug-operations-57.md, and does not lock the table. Adding the table
to the statement's own would have been shorter, but a new column or a TRUNCATE of a table that a query skips would then fail it.

For a query that does not read the source, a server's first failure is followed by another attempt. If a confirmation has no answer
after 2 s, every live node pings the server. If one reaches it, only the gateway has failed: the query waits for the successor, and
fails after 20 s without any. A server that no node reaches, or that does not answer its gateway, still keeps its proof.

**Test.** `SnapshotProofTest`; `CatalogServiceTest.proofIsReadAgainAfterConnectionFailures`,
`proofOfAReachableSourceIsAwaitedUntilItHasAGateway` and `proofOfAReachableSourceFailsWithoutAGateway`.
`proofIsNotAwaitedLongWhileItsSourceHasNoGateway` asserted that a healthy source counts as unreachable. It now uses a silent one.

**Cost.** One more catalog query in a statement's round trip for each such partition. Queries that skip a healthy source wait for
its whole gateway failover, and the first ones in an outage for a second ping. Not measured.
