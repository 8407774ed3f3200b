# operations-19: a backup from before a reset won the election

**Found by** an independent test of the operator's procedures.

**How it showed.** No quorum with all voters up, then 404 for 36 acknowledged IDs.

**Cause.** All logs had one identity.

**Fix.** The first leader chooses a random ID, which every Raft message carries and each voter syncs before it stores an entry. Voters ignore other logs, and one whose ID differs from the leader's moves its log aside. The ID is a file, not an entry, because a restarted voter applies no entry before the election.

**Backups from 0.2.0** have no ID, and an upgraded log took them for its own. With equal terms, the voter kept the old log's entries and served its queries. With higher terms, it never joined. Now a copy without an ID keeps its entries only if it took part in the first election after the upgrade. Any other is moved aside when it hears from a leader. It may vote until then, like any old copy, so a voter that starts late still completes a majority. Its gossiped positions no longer count against an upgraded log.

**Not fixable.** If the backup is restored before that first election, no copy has an ID. A longer log of the same term then looks like the newest copy of the same log, and after a compaction no common entry is left to compare. 0.2.0 elects it too.

**Test.** `LogRecoveryTest.discardsALongerLogFromBeforeAReset`, `replacesABackupWithoutALogIdFromBeforeAReset` and, for availability, `formsAQuorumWithAVoterThatMissedTheFirstElectionAfterAnUpgrade`.

**Cost.** A new file, `query-log/log-id`. A voter that starts late in an upgrade copies the log again, and leaves its old copy in `query-log.damaged/`.
