# durability-14, history-19, operations-21: an intact result was reported as lost

**Found by** an independent test of durability, and two other independent tests.

**How it showed.** 410 while the nodes that a repair had copied it to were down, then 200.

**Cause.** Only the holders in the log counted as unreachable.

**Fix.** 410 needs an answer from every configured node, or one that says the result has expired.

**Test.** `ReplicatedResultStoreTest.reportsALossOnlyAfterEveryNodeHasAnswered`.

**Cost.** A lost result is 503 until a dead node returns or is removed.
