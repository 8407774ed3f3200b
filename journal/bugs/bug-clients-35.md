# clients-35: the whole row of a join gained a source's new column

An independent test of the fixes to views and temporary tables found it. A saved view with `j IS NOT NULL`
changed its count.

**Cause.** PostgreSQL fixes a join's columns when the view is created, but deparses the row as `j.*`.

**Fix.** Such a view reads each changed table through a WITH query of its recorded columns. If it also has a table's whole
row, which does gain columns, it is unavailable until it is replaced.

**Test.** `SessionEquivalenceTest#viewNeverAddsColumnToWholeRowOfJoin` and `#viewKeepsWholeRowOfJoinAfterAddedColumn`.
`#viewKeepsWholeRowsOfJoinAndTableAfterAddedColumn` is expected to fail.

**Cost.** Not measured.
