# operations-102: a start on a full disk leaves a spill limit of a few MB (open)

**Found by** an independent test of the operator's procedures.

**Symptom.** After the disk was freed, the node was healthy, but queries failed with 53100 until a restart.

**Cause.** The limit is a share of the space that is free at start-up.

**Failed attempt.** A node stored its limit, and used that one if it started with under 256 MiB free. This was undone (bug-operations-111.md).

**Test.** `SmallMemoryTest.raisesTheSpillLimitAfterDiskSpaceIsFreed` is expected to fail. It replaces the measurement of the free space, so it needs no mount.
