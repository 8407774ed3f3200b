# clients-2, clients-3, clients-4, durability-1, durability-3, history-17, K1, K10: a rollback lost a committed view

Independent tests of the SQL clients, of durability and of client histories found it. Two overlapping
transactions that rolled back left an uncommitted definition. A rollback without a quorum, after a refused
`DROP VIEW`, or on a node that died left the view dropped. K1 and K10 were on record.

**Cause.** A change was saved at once, and a rollback saved the previous definition again, once and without a
lock.

**Fix.** Changes stay in the transaction (`PendingViews`), and the commit saves them as one log command with
the expected versions. A conflict is 40001 and an unknown outcome 08007. In the simple protocol, the last
command tag now follows the implicit commit.

A transaction reads its own changes through `SchemaOverlay`, which creates them in the private PostgreSQL
inside the analysis transaction that is rolled back. Taking the schema's write lock for that was rejected,
because one open transaction would delay every user's analysis; PostgreSQL's locks delay only readers of the
changed views.
Waiting for those locks deadlocked with other users' catalog queries, so the overlay releases its locks and
starts again when one is not free.

**Test.** `ViewTest#keepsCommittedViewWhileOtherTransactionsChangeItAndRollBack`,
`ViewTest#rollsBackAllChangesIfCommitConflicts`,
`ViewRecoveryTest#viewSurvivesUncommittedDropAndRestartWithoutQuorum`.

**Cost.** Until the commit, each statement creates the changed views and their dependents again (not
measured). Their whole rows have
the type `record`; see bug-clients-33.md. Where PostgreSQL makes the second writer wait, the second commit fails.
