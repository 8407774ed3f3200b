# sources-20: `old_snapshot_threshold` removed rows without error 72000

**Found by** an independent test of the source connectors.

**How it showed.** Two sums of the same rows were 55 and 45 after a VACUUM.

**Cause.** An imported snapshot is stamped with the time of its import, so it never looks too old.

**Fix.** A server with that setting gets the held transactions of [sources-1](bug-sources-1.md).

**Test.** `SourceConnectionTest.failsInsteadOfMissingRowsThatWerePrunedEarly`.

**Cost.** As for a standby in sources-1.
