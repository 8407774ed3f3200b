# K45: refusals take seconds at ten times the capacity (open)

**Found by** a run of `experiment overload`.

**How it showed.** With five nodes, the sources and the client on four cores, the refusals' p99 at 10x was 7.9 s on 0.2.0.

**Cause.** Not found. The client's share of the delay was not measured.

**Fix.** None. After the fixes of K18 and overload-3, two runs gave 6.4 and 8.3 s, and a later one at 1,100 queries a second 7.4 s, with a median of 92 ms. At 26 to 166 queries a second, with clients on a core of their own, the p99 was at most 1.8 s (admission-overload-matrix.md). Under the load of K18, the slowest refusal fell from 4.4 s to between 0.7 and 1.6 s once readers of sources yielded.

**Test.** `bin/crosswind-testbed experiment overload --workload dashboard --warmup-s 10 --duration-s 20 --multiple 10` shows it, and so does `OpenOverloadBugsTest.newNodeRefusesLargeQueriesAtOnceOrAnswersThemInTime`, on one core.

**Cost.** None.
