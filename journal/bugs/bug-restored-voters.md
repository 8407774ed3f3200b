# Losses after voters' disks were restored (fixed for files, open for snapshots)

**Found by** fault tests of the query log.

**How it showed.** Acknowledged queries and views were lost if one voter was rolled back while the other holder was down, or if a majority of earlier voters was restored with their old configuration file.

**Cause.** A restored voter voted as if its log were complete. The contents of its files equal those of a run without the entry, in which a live majority must elect a leader.

**Fix.** `query-log/file-identity` contains its own creation time, which no copy of a file preserves. A voter whose marker differs abstains as after a torn write: until it has caught up, or until every voter is up.

| Case | Outcome |
|---|---|
| Every voter is restored, or a data directory moves to another file system | The cluster elects once all voters are up, and a single moved voter catches up first. |
| The backup is written over the files in place, or `rsync` skips unchanged files | Detected if the marker was replaced since the backup, which happens at each start and every 10 s. |
| The operator copies another voter's log to recover a quorum | The marker names its node, and another node's marker is accepted, so the procedure is unchanged. |
| The first start after an upgrade | There is no marker, and the log is accepted. |

The change time was rejected as the identity: `chown -R`, which some container runtimes run at each start, would make every voter abstain. So was the inode number, which some FUSE and CIFS mounts do not keep.

**Cost.** One synced file every 10 s on each voter. Restored voters need every voter, or the operator's deletion of `incomplete`.

**Open.** The rollback of a device's snapshot preserves the marker. So does renaming an older directory back, which lost a view in an independent test, and a copy on a file system without creation times can. A backup from 0.4.0 has none. Waiting for every voter after each restart would cover them all, but one dead voter would then keep a restarted cluster down. If most voters lose their disks, no copy remains.

**Tests.** In `RestoredVotersTest`, the two tests of restored files, and the two of forming a quorum again. Its three expected failures, and the older tests of restores, simulate a snapshot by deleting the marker.
