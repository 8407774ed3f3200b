# sources-14: an unlogged table failed at a replica

**Found by** an independent test of the source connectors.

**How it showed.** 0A000, `cannot access temporary or unlogged relations during recovery`, with a healthy primary.

**Cause.** The error counted as permanent.

**Fix.** A replica's 0A000 is transient, so the retry reads the primary. That also covers unlogged tables behind views and functions, which a flag in the catalog would not.

**Test.** `StandbyTest.unloggedTableFailsRetriablyAtAReplica`.

**Cost.** Each such query first fails at the replica.
