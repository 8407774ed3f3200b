# sources-35: a control connection kept locks on the source's catalogs

**Found by** an independent test of the source connectors.

**How it showed.** While a query held its snapshot, a `VACUUM FULL` blocked every login at the source for 49 s. With two queries, the source was blocked until the node was stopped.

**Cause.** The fixes of sources-8 and others ran checks of tables and settings on the control connection. Its transaction stays open for the exported snapshots, and so kept their locks.

**Fix.** Every request inside that transaction runs in a subtransaction that is rolled back, which releases its locks. Exported snapshots belong to the outer transaction.

**Test.** `SourceConnectionTest.snapshotHoldsNoLockOnACatalog`, which failed without the fix. Its first form passed without it, since its result was too small for the check.

**Cost.** Three more commands in each such pipeline. Not measured.
