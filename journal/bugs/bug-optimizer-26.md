# optimizer-26: a source view printed dates and floats without the analyst's settings

**Found by** an independent test of the optimizer.

**How it showed.** Under `DateStyle = 'SQL, DMY'`, a view's `'due ' || due` had an ISO date.

**Cause.** Statements at sources run under settings whose output parses back exactly, and those also applied inside views.

**Fix.** Under other settings, a statement that reads a view sets the analyst's, materializes its rows, and restores the portable ones
before it returns them (`OutputSettings`).

**Test.** `CasesTest` with `cases/source-evaluation.sql`.

**Cost.** Only in such sessions, the source spools the statement's rows and uses no parallel workers. Not measured.
