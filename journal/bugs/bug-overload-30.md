# overload-30: a new node accepted a burst of joins with large outputs

**Found by** an independent test of admission, on a busy machine.

**How it showed.** A node that had just started accepted bursts of joins with small inputs and large outputs. In three runs, 14 of 63, 32 of 58 and
118 of 129 ended late, one after 80 s with an estimate of 5 s.

**Cause.** The whole burst was admitted by the formulas, before any query had ended. One stage was estimated at 13 ms, and took 970 ms alone. Learning was also skipped while planning needed the cores.

**Fix.** `SlowStart` admits one query per core of a shape whose work is mostly at nodes and unmeasured. Each success teaches the work model and admits two more. The others wait for up to 5 s, and are then planned again and admitted or refused.

200 joins of 2,000 by 2,000 rows into a million arrived within 1 s at a new node on four shared cores. Each entry is one run: late of accepted. The last "after" run of the first row had the final code; the others predate the removal of the limit at a timeout.

| Above the join | Time alone | Before | After |
|---|---|---|---|
| Concatenation and `numeric` division | 1.2 s | 196 of 200, 194 of 200 | 0 of 50, 0 of 46, 0 of 42 |
| A window | 0.5 s | 92 of 104, 55 of 73 | 0 of 30, 0 of 22 |
| `count(DISTINCT)` | 0.15 s | 1 of 200, 0 of 200 | 0 of 131, 0 of 137, 0 of 152 |

The last answer of the first two rows came after 15 to 20 s, against 46 s or a timeout at 60 s before.

**Failed attempt.** Admitting the whole burst after the first four queries had ended accepted only 22 of the third row. Those four are slowed by JIT compilation and planning.

**Test.** `UnmeasuredBurstTest`, `SlowStartTest`.

**Cost.** Refusals in such a burst take up to 10 s. The third row now loses a quarter to a third of its queries, although all had ended within 14 s. Its next five estimates were 3 to 10 times too high.

With a tenth or a quarter of the rows, three of four bursts saw no refusal. In the fourth, the coordinator's CPU limit refused one query before analysis, and three were late.

**What remains.** A burst of many shapes, or of one that needs over 5 s, is still admitted by the formulas (bug-K18.md). `StageWork` also divides a Java stage's work by the node's cores, while the node's backlog counts that stage as using one. That was only read, and not changed.
