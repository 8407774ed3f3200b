# clients-lead-commit: a late syntax error did not prevent an earlier COMMIT

An independent test of the SQL clients found it. `DROP VIEW v; COMMIT; SELECT 1 +` dropped the view, where
PostgreSQL executes nothing.

**Cause.** Each statement of a simple query was parsed only when its turn came.

**Fix.** If a COMMIT precedes further statements, the private PostgreSQL first parses the whole text.

**Test.** `SessionEquivalenceTest#matchesPostgres`.

**Cost.** One more local round trip for such a message.
