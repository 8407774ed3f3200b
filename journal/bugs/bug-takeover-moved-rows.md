# A takeover missed rows that had moved to another source

**Found by** a reading of 0.4.0's limits.

**How it showed.** An operator copies rows to another source, edits the `tables` entry, and deletes the old rows. A query from before the edit is then taken over, and succeeds without those rows.

**Cause.** A takeover or restart reads the [entries of the submission](bug-takeover-mapping.md), but in new snapshots.

**Fix.** It fails with `40001` if the partitions of the entry have changed, and the entry has or had several. Copies and source groups are exempt: each copy has all rows, and a group's members change without an edit.

An entry with one table that names another table now fails too. Its old table may have lost its rows or not, which a new snapshot cannot tell from ordinary writes, so the takeover tests that repointed an entry now edit its columns.
A retry, a restart and a late first read keep the plan's tables without a new analysis. `MovedTableCheck` fails them if the first stage at an old source began over 2 s after the submission. Snapshots' own times are of the sources' clocks, and without the margin every edit would fail the queries just before it.
An entry that was removed, or replaced by a view, is still read as it was.

**Cost.** A query fails if it is taken over or retried just while its entry is repointed, or a partition is added or removed.

**Tests.** In `RedefinedRelationTest`: `takeoverFailsAfterRowsHaveMovedToANewPartition`, `takeoverMissesNoRowAfterAWholeTableHasMoved` and `retryMissesNoRowAfterAWholeTableHasMoved`.
