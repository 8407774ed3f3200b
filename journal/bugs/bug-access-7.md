# access-7: four audit records were missing or false

**Found by** an independent test of access control.

**How it showed.** No event for an unavailable table or a password that SASLprep removes; another query's ID for a repeated key; no ID for `EXPLAIN ANALYZE`.

**Cause.** Callers recorded afterwards, or not at all.

**Fix.** Every statement is recorded under the ID that it was planned with. The two refusals take the same path as others.

**Test.** `AccountTest.auditsEachStatementUnderItsOwnIdAndEachRead`, `UsersFileTest.rejectsPasswordsThatSaslPrepMapsToNothing`.

**Cost.** A repeated key has a record with an ID that no query keeps.
