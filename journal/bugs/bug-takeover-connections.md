# Takeover connections: a new gateway connected before the old backends had exited

**Found by** an independent test of the cluster under faults, as a lead.

**How it showed.** One sample had 22 connections for a limit of 20, 0.8 s after an outage. That run was not reproduced, so the cause below is inferred for it.

**Cause.** `pg_terminate_backend` only sends a signal. The new gateway opened its other connections at once.

**Fix.** The claim is repeated until no older backend is left, for at most 1 s, so that a hung backend cannot block a source.

**Test.** `SourceConnectionTest.takeoverWaitsForTheBackendsThatItHasTerminated`, which stops an old backend. It failed without the fix.

**Cost.** One more round trip for a takeover that finds old sessions.
