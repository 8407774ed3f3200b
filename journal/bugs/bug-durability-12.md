# durability-12, history-6: a finished result was discarded while the other nodes were down

**Found by** an independent test of durability, and an independent check of clients' records under faults.

**How it showed.** `failed` with 57P03 after an outage of 5 s.

**Cause.** Replication gave up after ten rounds.

**Fix.** While no other node is alive it continues, until a cancellation or `query_timeout_ms`.

**Test.** `ReplicatedResultStoreTest.waitsForASecondNodeInsteadOfDiscardingTheResult`.

**Cost.** None known.
