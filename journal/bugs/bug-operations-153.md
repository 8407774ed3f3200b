# operations-153: a saved view with an enum constant failed after its source was restored from a dump (partly open)

**Found by** an independent test of the operator's tools.

**How it showed.** An enum had a label from `ADD VALUE ... BEFORE`, and the restore gave the type its previous OID. From the node's next restart, the view failed with 55000, although no label was renamed.

**Cause.** `DependencyCheck` identifies a label by its source and OIDs. A restore assigns them again in sort order, so the saved OID belonged to another label.

**Fix.** The OIDs are not compared if the enum has the saved labels in the saved order, also at the restored source. PostgreSQL cannot drop or move a label, so none can have another name then. Temporary tables share the check.

A binding has the first source's labels by ID, and names the other sources that had all labels. When views began to record every source's IDs, the check looked an ID's prefix up among those names. The prefix also has the enum's OID, so it never matched, and a restore of the second source failed the view. Recorded IDs now take precedence, and the name is taken from the prefix.

**Open.** If the enum has also gained or renamed a label since the view was saved, or a source other than the first lacks a label of the merged enum, the new OIDs cannot be told from a rename that reuses the name. The view then fails until it is replaced.

**Test.** `RestoredEnumTest`; its `viewSurvivesARestoreWithALabelAddedSinceItWasSaved` and `viewSurvivesARestoreOfASecondSourceWithFewerLabels` are expected to fail.

**Cost.** None.
