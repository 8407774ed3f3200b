# durability-10: a corrupt result counted as a copy

**Found by** an independent test of durability.

**How it showed.** Replacing the other holder lost the result, after three repairs.

**Cause.** A failed read was only logged, and the repair compared file names.

**Fix.** A failed read marks the copy and starts a repair on the other nodes. A node verifies a file before copying it, and all its files after another node has restarted. The damaged file stays until it is replaced, because the other copy may be damaged in other pages.

**Test.** `ReplicatedResultStoreTest.replacesACopyThatAReadHasFoundDamaged`.

**Cost.** Each node reads all its results after a restart of any node. Not measured.
