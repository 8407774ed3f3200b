# A leader refused all writes after a failed transfer

**Found by** a review of what the code assumes of Ratis (RATIS-2834).

**How it showed.** In a test whose request to the successor fails at once, the leader refused every later command. It needs the failure to win a race, and was not seen on a cluster.

**Cause.** Ratis 3.3.1 keeps such a transfer pending, without a timeout.

**Fix.** `RaftVoter` clears the pending transfer after any failure.

**Test.** `RaftVoterTest.commitsAfterALeadershipTransferThatFailsAtOnce`.
