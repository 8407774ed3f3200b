# Open: losses after voters' disks are restored

**Found by** fault tests of the query log.

**How it shows.** Acknowledged queries and views are lost if most voters lose their disks, if one is rolled back while the other holder is down, or if a majority of earlier voters is restored with their old configuration file.

**Why no fix exists.** In each case the live nodes' files and messages equal those of a run without the entry, in which they must elect a leader: a majority is up. Waiting for every voter after a restart would prevent the last two losses, but one dead voter would then keep a restarted cluster down.

That argument is exact for a snapshot of the device. A restore of files also changes their inodes, so a voter could notice it and abstain, as after a torn write. That was not built: it would not cover snapshots, and it could not tell a restore from the move of a data directory.

**Test.** The three expected failures of `RestoredVotersTest`.
