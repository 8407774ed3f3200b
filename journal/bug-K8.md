# K8: row security policies had a clock of their own

**Found by** a review of the manual's stated limits.

**Symptom.** `now()` had several values in one query that read a table with such a policy.

**Cause.** The test for a second clock covered views and functions, but not policies. It also missed `'now'` constants in
functions.

**Fix.** A policy that applies and reads the clock counts like such a view: a query that reads the table twice, or also calls
`now()`, fails with 0A000. A source's transaction time cannot be set, so no fix can give a policy the query's time. A function in
C, or one that builds the call's text at run time, is not detected.

**Test.** `SchemaImportTest.policyWithItsOwnClockIsNotCombinedWithAnotherClock`.

**Cost.** Those queries are refused; a parameter in place of `now()` works.
