# engine-2, overload-1: one window query exhausted the heap, and its takeover ended the next node

**Found by** independent tests of execution and of overload.

**How it showed.** With a heap of 1 GB, a sliding `max` of computed text over 3.5 million rows, or 36 calls of `lag` over 4 million, ended the node. Over HTTP the takeover ended a second node, and with it the quorum.

**Cause.** A window reserved three times its input, but neither its calls' arguments, states nor results. Takeovers and retries ran the same stage in the next node's heap.

**Fix.** `WindowMemory` evaluates arguments and results in slices, and reserves each slice, the accumulators, and each copy before it is made. A window that does not fit restarts in the private PostgreSQL.

After a takeover or the loss of a worker, a query's joins, groups, sorts and windows run in the private PostgreSQL if their inputs exceed 4 MiB or their estimate 0.1 s. No survivor knows why a node ended, so this applies to every loss.
A stage below both limits still runs in Java, as does one that PostgreSQL cannot run or runs in quadratic time (overload-11), because the query must survive an ordinary failure.

**Test.** `SmallHeapTest.windowReservesComputedArgumentsAndStates` and `windowReservesTheResultOfEachCall`; `StageIsolationTest`.

**Cost.** Windows move to PostgreSQL at smaller sizes. After a node failure, large stages wait for their complete inputs and run at PostgreSQL's speed. That was not measured.

The `lag` query, on one node with three cores and a heap of 1 GB, beside one PostgreSQL 15 with all rows on the same cores:

| Calls | Crosswind, s | PostgreSQL, s |
|---|---|---|
| 6 | 7.4, as the node's first query | 4.5 |
| 36, two runs | 18.6, 18.9 | 19.0, 20.7 |

Each run restarted in the private PostgreSQL. With 36 calls that took about 1 s, including the scans, and the rest was spent there. The query thus runs at PostgreSQL's speed, which on a slower machine can exceed the 25 s that its reproduction allows.
