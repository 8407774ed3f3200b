# A saturated node refused a query whose log entry was already committed

**Found by** a CI run on a machine with a load average above 100.

**How it showed.** One of the 100 queries of `SmallHeapTest.burstOfGroupingsQueuesInsteadOfExhaustingTheHeap` failed with "the query log is unavailable: its
leader did not answer in time". The node was its own leader.

**Cause.** A commit is an urgent request, which platform threads answer. But `TcpExchange.call` converted failures with `exceptionallyAsync` on a virtual
thread, and that method passes a successful result through its executor too. The response then queued for a carrier behind the stages, while its timeout ran.
Garbage collection was the first guess, but no pause exceeded 320 ms. A thread dump 1.5 s into a commit showed all threads of Ratis and of urgent calls idle.

**Fix.** The future of an urgent call completes on a platform thread. That covers votes, cancel requests and the gateway table too.

| Two bursts each, on one core | Calls of the leader above 300 ms | Longest, ms |
|---|---|---|
| Before | 67, 57 | 3,438, 2,067 |
| After | 2, 7 | 1,209, 1,192 |

The refusal itself, which needs 5 s, did not repeat in these runs.

**Test.** `TcpExchangeTest.completesAnUrgentCallOnAPlatformThread` failed without the fix.

**Cost.** Each urgent call wakes a pooled platform thread where it started a virtual thread. Not measured.
