# clients-30, clients-31: views that 0.2.0 saved had no recorded inputs

An independent test of the fixes to views and temporary tables found it. They still read other columns after
`ADD COLUMN`, and `DROP VIEW max CASCADE` dropped one that calls `public.max`.

**Cause.** Only new views recorded their inputs.

**Fix.** `ViewMigration` reads an old view's inputs when a node first installs it, and saves them in the log.
A column change from before that cannot be known.

**Test.** `ViewMigrationTest#savesInputsOfViewThatEarlierReleaseSaved`.

**Cost.** One log entry for each such view and node, once.
