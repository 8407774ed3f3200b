# clients-1: a saved view read other columns after a source changed its table

An independent test of the SQL clients found it. `sum(net)` over an aliased join became the sum of another
column after `ADD COLUMN`.

**Cause.** The saved text comes from `pg_get_viewdef`. Its positional alias lists and `USING` clauses hold
only for the columns that the inputs had then.

**Fix.** A view records its inputs' column names. If they differ, `ViewEditor.adaptToInputs` creates the view
on tables with the recorded columns, alters those to the current columns, and has PostgreSQL deparse it again,
all in a savepoint that is rolled back. Projections of the recorded columns were rejected: they lose primary
keys and a whole row's new columns.

bug-clients-30.md covers the views that 0.2.0 saved.

**Test.** `SessionEquivalenceTest#matchesPostgres`,
`SessionEquivalenceTest#viewFollowsMovedColumnUnlessItHasAliasList`.

**Cost.** The log holds the inputs' column names.
