# operations-102: a start on a full disk left a spill limit of a few MB

**Found by** an independent test of the operator's procedures.

**Symptom.** After the disk was freed, the node was healthy, but queries failed with 53100.

**Cause.** The limit is a share of the space that is free at start-up.

**Fix.** A node stores its limit in `scratch-limit-v1`, and uses that one if it starts with under 256 MiB free. The limit still does not follow the disk while the node runs.

**Test.** `ScratchLimitTest`.

**Cost.** One more file. If only a little space is freed, spills can fill the disk before they reach the limit.
