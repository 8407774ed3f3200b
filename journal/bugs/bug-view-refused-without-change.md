# Open: saved views fail with 55000 although nothing that they read has changed

**Found by** an independent test of clients. Replacing the view ends both cases.

| Trigger | Cause | Why it is open |
|---|---|---|
| A table is created under the name that the view's table once had been renamed to | The new table inherits its namesake's former names, and its OID makes that a new reuse. | It equals a restore, after which a view from before the rename must not revive. |
| A view is saved within one poll interval after a column was replaced | It records the reuses of the cached catalog. | A refresh at each `CREATE VIEW` was not tried. It would share the budget of refreshes for unknown names. |

**Test.** `ReusedNameTest.viewSurvivesACopyUnderTheNameOfADroppedRenamedTable` is the expected failure of the first. The second has none.
