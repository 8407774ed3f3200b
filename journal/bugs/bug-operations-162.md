# operations-162: a voter that missed the upgrade blocks elections while an upgraded voter is down (open)

**Found by** a developer, from a lead of the operations tests.

**How it showed.** In a cluster within one process, a voter missed the upgrade's first election, and had an uncommitted entry of a later term than the others. It and one upgraded voter elected no leader until the third voter started. No query was lost.

**Cause.** Its files equal those of a voter that was downgraded with the absent one, so `GossipElectionPolicy.hasForked` waits ([the rule](bug-operations-lead-uncommitted-term.md)).

**Open.** No fix was tried. An election without the third voter would lose the acknowledged queries of a real downgrade.

**Test.** `LogUpgradeTest.electsALeaderWithALateVoterOfALaterTermWhileAnUpgradedVoterIsDown` is marked `@IntermittentFailure`.
