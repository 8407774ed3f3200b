# No quorum after a crash while a new voter received its snapshot

**Found by** an independent test of changes of voters.

**How it showed.** All nodes were killed while the voters a, b and c became b and d. With every node up again, nobody campaigned.

**Cause.** Node d had a snapshot, but not yet the list of voters that follows it, which counted as damage. An election needed d's position, and d's repair needed a leader.

**Fix.** An incomplete copy in that state is moved aside, and the voter starts as an empty one.

**Test.** `VoterChangeTest.formsAQuorumAfterANewVoterCrashedWithOnlyASnapshot`.
