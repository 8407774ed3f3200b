# Telling a diverged log from the current one after a change of voters

**Problem.** Two of five voters are restored, with the configuration file from when there were three. They are a majority of their own
log, and lead it. That log has the current log's ID, and terms decide between the two. With a higher term, Raft overwrote the intact
voters and lost acknowledged queries ([operations-150](bugs/bug-operations-150.md)).

**Invariant used.** A Raft leader has every committed entry. A voter whose log ends a change of voters knows that the joint
configuration was committed. A leader or candidate without that change therefore has a diverged log, whatever its term.

| Option | Outcome |
|---|---|
| Compare the leader's voters with the configuration file | Built earlier, and undone. The diverged leader added the other voters, and a reverted change could block a valid leader. |
| Compare the index of the latest configuration entry | Not built. Ratis appends one at each election, so the diverged log's is often the later one. |
| A counter in a file beside the log, sent with appends | Not built. It is not atomic with the log, so a valid leader can lack it and be refused for good. |
| A history inside Raft's configuration | Chosen. Ratis stores, replicates and truncates it with the voters, so a valid leader always has it. |

**Design.** Each change appends a random ID of four characters to `VoterHistory`, which is kept as every peer's unused admin address. A
count would not do, because the diverged log can change its voters too.

- A voter drops appends, snapshots and vote requests whose history lacks one of its committed changes.
- Gossip carries the number of changes. A log with fewer is no leader for clients and does not campaign, and its commits and terms do
  not block the current log's election.
- A voter whose log lacks a committed change moves it to `query-log.damaged/` when it first hears from a leader, and copies that
  leader's log. Raft's own catch-up is not enough: both logs can have different entries with equal terms and indexes. The voter
  remembers that leader's term, because the move erases its stored term.

**Rejected while writing it.** Ordering all positions by the number of changes first. If the only voter that has the final
configuration dies, its gossiped position would then bar every remaining voter. The number only exempts a candidate.

**Failed at first.** A voter that the configuration file had since removed did not start again after the move. A leader that still
needed it for a majority could then commit nothing. It now starts at once.

**Cost.** Four bytes for each change in every append. A voter that was down during a change copies the whole log, and abstains until it
has done so. No round trip or sync is added to a commit.

**Limits.** Until they hear from a node that knows the later voters, the restored nodes cannot tell that they have diverged. They answer
404 for later queries, and what they acknowledge is dropped with their log. Changes made by 0.3.0 or earlier have no ID. Two logs that
have both changed their voters refuse each other; the one with more changes serves clients.

**Tests.** In `RestoredVotersTest`: `keepsTheLogOfAnIntactVoterIfTwoBackupsRanWithTheirOldConfiguration`,
`keepsTheLogOfTheLaterVotersIfTwoBackupsDivergedInTheSameTerm` and `formsAQuorumWithAVoterThatMissedAChangeOfVoters`.
