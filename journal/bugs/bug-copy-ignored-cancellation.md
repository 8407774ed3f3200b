# A `COPY FROM STDIN` that waited for data could not be ended

**Found by** a reading of the client protocol.

**How it showed.** `statement_timeout` and `pg_cancel_backend` had no effect until the client sent the end of its data.

**Cause.** The wait for the next message had no cancellation token.

**Fix.** It has the request's token, with the statement's timeout.

**Test.** `ProtocolRobustnessTest.endsACopyThatWaitsForDataAtItsTimeoutOrCancellation`.
