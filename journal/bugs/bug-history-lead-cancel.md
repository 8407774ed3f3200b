# A cancel request through another node was sent once

**Found by** an independent check of clients' records under faults, as a lead.

**Symptom.** Under faults one request had no effect, and one took 10 s. A late one can cancel the session's next statement.

**Cause.** The node forwarded it without a confirmation, and closed the client's cancel connection at once.

**Fix.** It repeats the request until the session's node confirms it, for up to 10 s, and closes the connection only then. A request that is already in a socket's buffer when a longer outage begins can still arrive late.

**Test.** `CancelRegistryTest`.

**Cost.** A cancel through another node takes one round trip, or 10 s if the session's node is down.
