# A client that idled after Flush delayed its node's stop

**Found by** a reading of the drain.

**How it showed.** After `Parse` and `Flush` without `Sync`, the node waited for all of `limits.drain_timeout_ms`.

**Cause.** The session stayed `active` until its `Sync`, and a stop waits for active sessions.

**Fix.** After a `Flush` with no further message, the session is `idle in transaction`, as its implicit transaction is open. PostgreSQL shows `active` there.

**Test.** `DrainingLoginTest.clientThatIdlesAfterFlushDoesNotDelayAStop`.
