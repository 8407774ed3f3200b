# clients-42, clients-60, clients-61, clients-62: a saved view kept the casts of a column's earlier type

**Found by** an independent test of the SQL clients.

**How it showed.** After a source widened `quantity` from `int` to `numeric`, a view of `sum(coalesce(quantity, fallback))` gave 102 instead of 142.00.
A cast `price::numeric(10,2)` stopped rounding.

**Cause.** `pg_get_viewdef` prints the implicit casts that the types needed, and the parser had dropped the explicit ones that they did not need.

**Fix.** A view also stores the client's text, its settings and the types of the columns that it reads. If one differs, `ViewRetyper` deparses that
text on tables with the recorded columns and the current types. If the text names another relation now, or has a relative time and no longer gives
the saved text with the recorded types, the view fails with 55000.

**Gaps** that an independent test of the fix found:

| Bug | How it showed | Fix |
|---|---|---|
| clients-60 | A domain or attribute was widened under the same type name, and the view still rounded. | The recorded type has a hash of its parts. |
| clients-61 | A constant of a table's row type shifted its fields when a column moved. | Such a view keeps the recorded order, as one with an alias list does. |
| clients-62 | A view failed once its column's earlier type was dropped. | The recorded types are needed only for a relative time. |

Writing their tests showed that the rename of a column made the views of all later columns unavailable. New columns are now added last.
A temporary table's `DEFAULT` that selects a field of a composite constant shifted too, because the table recorded only its columns' types. It now also
records those in its defaults, constraints and indexes, and fails with 55000 once their attributes or enum labels change.

**Views of 0.2.0** have no client's text. A cast that the parser dropped, or a literal that it truncated, is not stored anywhere. 0.3.0 failed only those that cast an expression
to anything but `text` or `numeric`, because most others are right, and left the rest wrong. Now each fails with 55000 once a column that it reads has another type.

**Test.** `SessionEquivalenceTest#viewMeansItsOwnTextAfterColumnsAreWidened`, `#viewWithRelativeTimeFailsOnlyIfAColumnThatItReadsIsWidened` and
`ViewMigrationTest#viewOfEarlierReleaseFailsOnlyIfAColumnThatItReadsHasAnotherType`, which failed without the fix. So did
`#viewMeansItsOwnTextAfterItsTypesAreReplaced`, `#viewSurvivesTheRenameOfAnEarlierColumn` and
`#neverRebindsTheConstantsOfATemporaryTablesDefinition`. `UpgradeTest#viewOfEarlierReleaseKeepsARedundantCastAfterItsColumnIsWidened` failed before the last change.

**Cost.** The log holds each view's text twice, which counts against the limit for all views. Installing a view reads its inputs' columns once more. Not measured.
