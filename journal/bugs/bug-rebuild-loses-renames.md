# A rebuild that added a column lifted a mask

**Found by** a tester of the catalog.

**How it showed.** A masked column had been renamed, and its name used again. After a rebuild or a move to another server that also added a column, the masked user read the renamed column. A renamed restricted table became readable in the same way.

**Cause.** A table with a new OID inherited its namesake's record of renames only if their columns were equal.

**Fix.** It always inherits the renames of columns, and the former names if it has over half of its namesake's columns. Inheriting those always would disable saved views whenever a name such as `tmp` is used again for an unrelated table.

**Open.** A saved view identifies a renamed table by its current OID, so a restore of that table disables the view. That needs an ID that is stored with the rename. A count or the new name would miss a second rename to the same name, which is a wrong answer.

**Test.** `PolicyGuardTest.renamesOutliveARebuildThatAddsAColumn`. `ReusedNameTest.viewSurvivesARestoreOfARenamedTable` is expected to fail.
