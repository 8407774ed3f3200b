# Renames at a MySQL source lifted a policy, or changed a saved view

**Found by** reviews of the known limits, and an independent test of the connectors.

| How it showed | Cause | Fix, and its cost |
|---|---|---|
| A masked column was renamed and moved, and a new one took its name and position. Its values were shown. | The definitions equal those of an `ADD COLUMN`. | An added column needs a mask if its name contains a masked one's, and both are strings, numbers or times. Only the queries that read it fail meanwhile. |
| `*` granted a restricted table after a swap with a twin, or a rename to a dropped table's name. | Only a name whose columns had changed was compared. | A table with the same column names always needs an exact grant. |
| The same after a rename plus `ADD COLUMN` | The columns had to be equal. | A new table also matches if it extends the columns, or has most of them and contains the name. |
| A saved view read the new `amount` after `RENAME amount TO net`. | MySQL has no column numbers. | A name counts as released if an import lacks it, or an added column of its type takes its position. |

**What failed.** The first rule for masks (394182c4) covered every added column of the masked one's category. It closed the leak, but each appended string failed the restricted users' `SELECT *`, so it was narrowed.
The first rule for views took every column that was added before one of its type for a rename, and every reordering. An independent test showed that ordinary `ADD COLUMN ... AFTER` migrations disabled views.
Now the name must also have moved, be the table's last, or be part of the new name.

**Open.** A column that is moved and gets an unrelated name still loses its mask. Comparing a sample of the added column with the masked one's statistics could tell the two apart, and was not built.
`RENAME amount TO net, ADD amount AFTER net` in the middle of a table, between two imports, equals such a migration; `RenameHistoryTest` has both expected failures. A table is read by its name, as MySQL's own views do, and as online schema changes require.

**Test.** `MySqlPolicyTest`, `RenameHistoryTest` and `MySqlSourceTest.savedViewNeverReadsAnotherColumnOfTheSameName`.
