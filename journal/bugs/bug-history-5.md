# history-5: a healthy source was skipped while its gateway was replaced

**Found by** an independent check of clients' records under faults.

**Symptom.** With `skip_unreachable_partitions`, a count lacked one source for 0.75 s after a node was killed.

**Cause.** A server without a gateway's report counted as unreachable.

**Fix.** Before a source is skipped, its gateways are asked, or their successors within 10 s.

**Test.** `CatalogServiceTest.sourceIsUnreachableOnlyIfItsGatewaySaysSo`.

**Cost.** One round trip for each skipped source. Not measured.
