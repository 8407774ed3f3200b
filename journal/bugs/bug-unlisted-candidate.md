# A majority of voters could not elect a leader

**Found by** a review of the recovery limits.

**Symptom.** A voter was down while another was added. With only those two of three up, there was no quorum.

**Cause.** Ratis refuses a candidate that the voter's own configuration does not list, and the returning voter's log is too old to win itself.

**Fix.** If the candidate has more changes of voters, `RatisVotes` passes its request on under the voter's own ID. Ratis thus compares the logs, and stores the term and a vote.
Only a request with a higher term is passed on, so two such candidates never get the same term's vote, also across a restart.

**Failed at first.** Two voters restored from before a change then elected a current one, while the other holders of their forgotten entries were down (`RestoredVotersTest`).
A voter therefore does this only while no other live voter lacks the change too.

**Cost.** With five voters, two that both missed an addition still cannot complete a majority for the new one: `VoterChangeTest.electsANewVoterWithTwoThatMissedItsAddition` is the expected failure. Restored files are [now detected](bug-restored-voters.md), but two snapshots of devices look like such voters, and a loss is worse than waiting for one more voter.

**Test.** `LogRecoveryTest.electsAVoterThatWasAddedWhileTheOtherLiveVoterWasDown`, which was an expected failure.

## A new voter that crashed during its addition

**Found by** an independent test of changes of voters.

**Symptom.** A new voter was killed within a round trip of the change's entry. After its restart there was no quorum, with every node up.

**Cause.** Ratis does not start a server that is only in the new half of a joint configuration, so it refused every vote. The majority needed it, because the log had two voters, or still listed a dead one.

**Fix.** Such a server is started as a follower. A dead voter that the configuration no longer lists is removed before its replacement is added.

**Tests.** `VoterChangeTest.newVoterVotesAfterACrashInTheJointConfiguration` and `removesADeadVoterBeforeItsReplacementStarts`.

## A new voter that lacked even the joint configuration

**Found by** the same test, with a single voter whose second one was killed on a link of 150 ms.

**Cause.** Ratis refuses every vote request on a server that its own configuration does not list. A test shows the hang if the other voter has completed the change. With only the joint configuration, a single voter elects itself, so the original run may instead have had [an interrupted copy](bug-interrupted-log-copy.md). Starting it as a follower is no fix: Ratis shuts such a server down at its first election timeout.

**Fix.** `RatisVotes` decides the vote itself, by Raft's rules, for a candidate with more changes of voters, and stores it in Ratis's metadata.

**Test.** `VoterChangeTest.newVoterVotesAfterACrashBeforeTheJointConfiguration`. With both fixes, three kills of the second voter within 0.2 s of the joint entry, on a link of 150 ms, each ended with a quorum.
