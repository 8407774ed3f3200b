# K31: narrow rows failed with "no memory for a row"

**Found by** an independent check of the previous release.

**How it showed.** While another user's window filled 70% of the heap, 9 of 24 exports of 40-byte rows failed with 53200.

**Cause.** Every buffer of 2 MiB counted as a wide row, including spilled batches and result pages. Unreserved window results had filled the heap.

**Fix.** Buffers of whole batches are checked only from 8 MiB, and windows reserve their results.

**Test.** `LargeArraysTest`.

**Cost.** None.
