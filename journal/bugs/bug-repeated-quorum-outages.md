# Repeated outages of the quorum keep a query unfinished (partly fixed)

**Found by** the fault checker's seeds 11 and 13 (bug-K69.md).

**Symptom.** An acknowledged query has no final state after 90 s. On two cores, seed 13 had 25 such stalls.

**Causes.** In that run, three HTTP queries lost their coordinator, and then the quorum for 38 s. The next election took 7 to 9 s. Their second attempts had run for 7 s when all nodes were killed. From their restart, the nodes needed 29 s until the first claim, and at least 13 s more to plan in cold processes.

Two defects lengthened elections. A process campaigned only after it had known a leader, so a restarted cluster waited for Ratis's timeouts: 2.5 s in one trace, with two rejected rounds. From the code, three attempts that failed in one outage also left none for the next.

**Fix.** The attempts start again whenever another voter joins those that know no leader, if all of them have the same log ID. The first election of a new or upgrading log is unchanged, and so is every condition for a vote.

**Tests.** `ClusterTest.restartedVotersCampaignWithoutWaitingForTheElectionTimeout` and `ElectionTimerTest.campaignsThreeTimesAfterEachReset`.

**Cost.** A restart can use more Raft terms.

**Open.** A query still needs one interval with a quorum that holds an election, its retry and a commit. The fix saves only seconds, and the seeds were not run again. `QuorumLossTest.queryFinishesBetweenRepeatedOutagesOfTheQuorum` stays marked as intermittent.

The election of 7 to 9 s was not explained. In 11 further returns of a quorum from a partition, before the fix, a leader was ready within 2 s.
