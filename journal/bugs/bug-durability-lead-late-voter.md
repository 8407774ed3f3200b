# A new voter was healthy before it had the log

**Found by** a run that followed the lead of a voter that joins a large log.

**Symptom.** With 170 MB of log and slow links, a promoted node needed 170 s to become a voter. Its health was 200 throughout, which tells the operator to go on with the next node.

**Cause.** The check of bug-durability-7.md applied only to the leader's active voters. Ratis adds a voter once it has caught up.

**Fix.** A configured voter is also unhealthy until the leader counts it.

**Test.** `VoterChangeTest.promotedNodeIsCopyingTheLogUntilItCountsAsAVoter`, which failed without the fix.

**Cost.** A load balancer skips a promoted node until then.
