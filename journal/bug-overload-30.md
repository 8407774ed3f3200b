# overload-30: a new node accepts a burst of joins with large outputs (open)

**Found by** an independent test of admission, on a busy machine.

**How it showed.** A node that had just started accepted bursts of joins with small inputs and large outputs. In three runs, 14 of 63, 32 of 58 and
118 of 129 ended late, one after 80 s with an estimate of 5 s. After a concurrent warm-up, none of 54 did (one run).

**Cause.** Not confirmed. As in bug-K18.md, a new node has not yet measured what such work costs.

**Not fixed.** No fix was attempted for this load. `OpenOverloadBugsTest` shows K18's.
