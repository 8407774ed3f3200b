# K36: "has no reachable server" for a source that is up (not reproduced)

**Found by** a fault run of an earlier build.

**How it showed.** Three of 858 queries failed with 08006 during faults of nodes.

**Cause.** Unknown. Two paths to that error were fixed before 0.2.0, and these three were not traced to either.

**Fix.** None.

**Test.** None. Four runs of `faults`, with 48 faults and 1,532 acknowledged queries, had no such failure.
