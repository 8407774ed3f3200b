# operations-150: backups from before a change of voters led a second log (partly fixed)

**Found by** an independent test of the operator's tools.

**How it showed.** Two of five voters were restored from when there were three, and started while cut off. They answered 404 for acknowledged IDs and acknowledged new queries. With backups of 0.2.0, the three intact voters then moved their own log aside.

**Causes.** A log elects by its stored voters, and [the check against the configured ones](bug-operations-14.md) covered only a single voter. Of two leaders, the higher term counted as the cluster's, although the terms of diverged logs are unrelated.

**Fix.** If the stored and configured voters differ, a node campaigns or votes only while a majority of the configured voters is up without a newer log. A process that has seen a leader of its log is exempt, because it knows that leader's commits; so editing the file takes no quorum from running nodes.

A leader whose voters differ from the configured ones ranks last if most configured voters are down or store another list. No node moves its log aside for such a leader.

**Tests.** In `RestoredVotersTest`, `electsNoLeaderAmongTwoBackupsFromBeforeVotersWereAdded` and `keepsTheLogOfTheMajorityIfTwoBackupsWereUpgradedWithTheirOldConfiguration` failed without the fix. `replacesADeadLeaderWhileNewVotersHaveNotStarted` covers the exemption.

**Cost.** During a change of voters, a restarted node needs a majority of the new voters as well as of the old.

## Open: the old configuration file is restored too

The two nodes then have exactly the files and messages of a cluster of three with one voter down, which must elect a leader. No fix can prevent their second log.

Backups of 0.2.0 get another log ID, so the majority's log survives and the two nodes lose theirs. Later backups have the majority's log ID. If their term is higher, Raft overwrites the intact logs, as `keepsTheLogOfAnIntactVoterIfTwoBackupsRanWithTheirOldConfiguration` shows.

**Failed attempt.** Followers that store the configured voters dropped the appends of a leader that ranks last. With all five nodes up, the acknowledged query was still lost: that leader added the other voters. The path was not traced. From the code, the rule could also block a valid leader for good if a change of voters is reverted halfway, so it was undone. Telling the two logs apart needs an ID that changes with the voters, which changes the format and the protocol.

**Second attempt.** A [history of the voters](../cluster-voter-history.md) inside Raft's configuration now keeps the intact logs, and replaces the restored ones.
