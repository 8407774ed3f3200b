# history-57: a later schema of `search_path` replaced an unavailable relation

**Found by** an independent check of clients' records under faults.

**How it showed.** With `search_path = public, s1`, and the logical table `ledger` unavailable during a migration, `SELECT count(*) FROM ledger` counted `s1.ledger` alone. An unavailable view did the same.

**Cause.** An unavailable relation is absent from the private PostgreSQL, and its error was looked up only if no relation had its name.

**Fix.** After each analysis, an unqualified name that was resolved behind an unavailable relation of that name gets that relation's error.

**Test.** `UnavailableRelationTest.unavailableRelationHidesLaterSchemasOfTheSearchPath`, which failed without the fix.

**Open.** As a row type, after `LIKE` or with Unicode escapes, the name still means the later schema's relation. No fix was attempted. `unavailableRelationHidesTheRowTypesOfLaterSchemas` is expected to fail.

**Cost.** See bug-exactness-51.md.
