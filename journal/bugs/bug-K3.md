# K3: a result is lost with both of its disks

**Found by** a review of the manual's stated limits.

**How it showed.** Not observed.

**Cause.** There are two copies, and a result is never computed again, because its snapshots are gone.

**Fix.** Partial. The repair also starts at once when a node is removed or a copy is damaged.

**Not fixable.** Any number of copies can be lost before a repair has read one.

**Test.** `ReplicatedResultStoreTest.replacesACopyThatAReadHasFoundDamaged`. `ReplicatedResultStoreTest.reportsTheLossOfAResultWhoseHoldersLoseTheirDisksTogether` shows what remains.

**Cost.** None.
