# Polling collapse: waiting queries took the CPU time that would have ended their wait

**Found by** a developer's load test of 4,800 queries in one second.

**Symptom.** On saturated nodes, each query cost 47 ms of CPU time, the burst took 27 s, and the next was mostly refused with `57P03`.

**Cause.** Each query polled its proofs every 10 ms and its workers every 50 ms. Gateways read proofs at a fixed rate from sources that could not keep up, and an event loop started a thread for each call of the log.

**Fix.** See [Proofs in a burst](../catalog-proof-bursts.md).

**Tests.** `LateProofTest` (shared calls, no polling, slow sources) and `UrgentThreadsTest`. The longer intervals of safe points have none.

**Cost.** With a backlog, a lost worker is noticed up to 350 ms later. A proof at a slow source can wait 200 ms for its round.
