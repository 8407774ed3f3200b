# A call to an unreachable node waited for its whole timeout

**Found by** a review of a stalled read of a result's page, whose fix covered only that caller.

**How it showed.** A call that began after its node had become unreachable failed only at its timeout, which is over a minute for a chunk of a large result.

**Cause.** Pending calls failed only when reachability changed.

**Fix.** Such a call fails after the second for which its request waits for a route, unless the node has returned and the request was sent. Failing at once would make callers that retry spin, and fail calls between nodes that are just connecting.

**Test.** `TcpExchangeTest.failsACallToANodeThatIsAlreadyUnreachableBeforeItsTimeout`.

**Cost.** None.
