# history-83: a step of a source's clock caused a false statement timeout

**Found by** an independent test of clocks, retention and overload.

**Symptom.** After a forward step of 300 s, a query with a `statement_timeout` of 60 s failed after 1.7 s with 57014.

**Cause.** PostgreSQL measures the timeout on its wall clock, and 57014 was always permanent.

**Fix.** After an early 57014, the gateway reads the source's clock. If the timeout has passed only on that clock, the error is transient,
and the statement is retried. A cancellation by the source's administrator still ends the query.

**Test.** `SourceGatewayTest.cancellationIsTransientOnlyIfTheServersClockSteppedPastTheTimeout`.

**Cost.** One round trip after a cancellation at the source.
