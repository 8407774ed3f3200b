# clients-42: a saved view kept the casts of a column's earlier type

**Found by** an independent test of the SQL clients.

**How it showed.** After a source widened `quantity` from `int` to `numeric`, a view of `sum(coalesce(quantity, fallback))` gave 102 instead of 142.00.
A cast `price::numeric(10,2)` stopped rounding.

**Cause.** `pg_get_viewdef` prints the implicit casts that the types needed, and the parser had dropped the explicit ones that they did not need.

**Fix.** A view also stores the client's text, its settings and the types of the columns that it reads. If one differs, `ViewRetyper` deparses that
text on tables with the recorded columns and the current types. It first does so with the recorded types: if that is not the saved text, a name or
a relative time has changed its meaning, and the view fails with 55000.

**Views of 0.2.0** have no client's text. After such a change they fail with 55000 if they cast an expression to anything but `text` or `numeric`.
A cast that the parser dropped, or a literal that it truncated, is not stored anywhere, so no fix is possible for those. Failing every such view
was rejected: most are right, and widening is the documented migration.

**Test.** `SessionEquivalenceTest#viewMeansItsOwnTextAfterColumnsAreWidened`, `#viewWithRelativeTimeFailsOnlyIfAColumnThatItReadsIsWidened` and
`ViewMigrationTest#viewOfEarlierReleaseKeepsNoCastThatMayRoundAWidenedColumn`, which failed without the fix.

**Cost.** The log holds each view's text twice, which counts against the limit for all views. Installing a view reads its inputs' columns once more. Not measured.
