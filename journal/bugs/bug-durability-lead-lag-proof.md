# A stored proof of a replica's lag aged by one wall clock

**Found by** a review of the uses of wall clocks.

**Symptom.** While a primary is unreachable, its replica's clock is set back and its gateway moves. In a unit test, a proof that was 60 s old then counted as 1 s old, which is within the lag limit.

**Cause.** The new gateway took the proof's age from the replica's clock alone.

**Fix.** The sender includes the age. Each node continues it on its monotonic clock, and across a restart on its own wall clock. The greater age counts, so both machines' clocks would have to be set back, and the node restarted.

**Test.** `LagProofStoreTest`, whose two cases with a clock that is set back failed without the fix.

**Cost.** `lag-proofs.json` has version 3; version 2 is still read. A node whose clock jumps ahead across a restart leaves the replica unused until the primary answers.
