# history-57: a later schema of `search_path` replaced an unavailable relation

**Found by** an independent check of clients' records under faults.

**How it showed.** With `search_path = public, s1`, and the logical table `ledger` unavailable during a migration, `SELECT count(*) FROM ledger` counted `s1.ledger` alone. An unavailable view did the same.

**Cause.** An unavailable relation is absent from the private PostgreSQL, and its error was looked up only if no relation had its name.

**First fix.** A relation that the query read got the error if its name was among the tokens. That missed row types, `LIKE` and Unicode escapes, and refused aliases (bug-exactness-51.md).

**Fix.** PostgreSQL decides. `SearchPathCheck` puts a placeholder view in the unavailable relation's position on `search_path`, and defines a function with the statement as its body, all rolled back.
The statement gets the error if that fails or depends on the placeholder. Tokens only select the names to test. The check of a source that has not been imported had the same gaps, and now works alike.

Committed placeholders would need no second parse, but browsing tools would list them.

**Test.** `UnavailableRelationTest.unavailableRelationHidesLaterSchemasOfTheSearchPath`, and `unavailableRelationHidesTheRowTypesOfLaterSchemas`, which was expected to fail. For DDL and writes, `StaleCatalogTest.temporaryTableUsesNoRelationBehindAnUnavailableOne`.

**Cost.** While a relation is unavailable before the last schema of `search_path`, a statement with its name is parsed again. Not measured.
