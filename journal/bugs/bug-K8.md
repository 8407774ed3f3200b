# K8: row security policies had a clock of their own

**Found by** a review of the manual's stated limits.

**Symptom.** `now()` had several values in one query that read a table with such a policy.

**Cause.** The test for a second clock covered views and functions, but not policies. It also missed `'now'` constants in
functions.

**Fix.** A source's transaction time cannot be set. So a table counts as having its own clock if a policy or function reads the clock, or may:
a function in C or with dynamic SQL that is not immutable, `query_to_xml` and the like, or a function that names a view with a clock call.
If a query scans one such table once, at one source, its own `now()` becomes a column of that scan (`SourceClock`). Where that column cannot
reach the call, or a table with copies is read twice, the query fails with 0A000.

Two such tables at one source differed in 5 of 5 runs without rewrites. A query's statements on them now run in its `HeldTransaction`, like those on foreign tables.
If none is free, one statement may still run alone, and a second fails transiently. Different sources keep their own clocks, like their snapshots.

**Rejected.** No plan gives two sources one time: each source's `now()` is the start of a transaction by its own clock, and a read-only role can neither
set it nor bypass a policy. Counting each such table and partition in `QueryBinder.checkClocks` was tried, and passed the test by refusing the query.
It was undone: a logical table with such a policy could not be read at all, nor could two such tables be joined.

**Test.** `SchemaImportTest.policyWithItsOwnClockIsNotCombinedWithAnotherClock`, `SourceSemanticsTest.queryWithTwoClocksIsRefused` and
`IncompleteCatalogTest.functionThatBuildsItsClockCallHasNoSecondClock`. `SourceClockTest.policiesOfTwoTablesAtOneSourceSeeOneClock`.

**Cost.** Those queries are refused, even if the function never reads the clock; a parameter in place of `now()` works. A query's statements on such tables at one source run one after the other.
