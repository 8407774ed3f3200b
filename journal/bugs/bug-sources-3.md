# sources-3: a replica on an abandoned timeline counted as current

**Found by** an independent test of the source connectors.

**How it showed.** After a failover to a standby that had less WAL than the replica, queries returned undone rows without time limit.

**Cause.** `LogPosition.follows` accepted any lower timeline, and `ReplicaLag` then compared offsets of two histories.

**Fix.** The timelines must be equal, and a proof ends when the replica is ahead of a later reading of its primary, which also covers a primary restored from a disk snapshot. The point at which a timeline forked would be exact, but an unprivileged role can read neither the history file nor `received_tli`.

**Test.** `ReplicaLagTest.isUnknownIfThePrimaryWasReplacedByAnOlderCopy`.

**Cost.** After a failover, a healthy replica is unused until it records the new timeline, at the latest at its next restartpoint. The first proof under a busy primary takes one more reading (0.1 s).
