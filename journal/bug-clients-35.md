# clients-35: the whole row of a join gained a source's new column

An independent test of the fixes to views and temporary tables found it. A saved view with `j IS NOT NULL`
changed its count.

**Cause.** PostgreSQL fixes a join's columns when the view is created, but deparses the row as `j.*`.

**Fix.** Such a view becomes unavailable when its inputs' columns change, with an error that asks for its
replacement.

**Test.** `SessionEquivalenceTest#viewNeverAddsColumnToWholeRowOfJoin`.

**Cost.** An error where PostgreSQL answers.
