# history-38: a hedge did not help a query of a partitioned table

**Found by** an independent check under faults, as a stalled statement without a hedge. Its script was lost, so this is a reconstruction.

**Symptom.** With a partition's primary paused, its queries took 3.8 to 5.5 s, although a replica had answered. Those of the source's own table took 0.4 s.

**Cause.** No row left before every primary had confirmed its proofs (bug-K6.md).

**Fix.** A source is no longer awaited once a statement there has passed its checks, which include the proofs (bug-history-35.md).

**Test.** `StalledPartitionTest`.

**Cost.** A waiting query polls every 50 ms. The coordinator learns of another node's statement only at the end of its stream, so a large result can still wait.
