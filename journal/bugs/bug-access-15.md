# access-15: a source view ran with the source role's privileges

**Found by** an independent test of grants and auditing.

**Symptom.** A view that calls `now()` returned rows of a table that its owner may not read. PostgreSQL answers 42501.

**Cause.** Such a view is replaced by its definition, and only the source role's privileges were tested.

**Fix.** The definition is used only if the view's owner may also read each relation in it. That test is part of the definition
hash, so a REVOKE takes effect with the next statement.

**Test.** `SchemaImportTest.clockViewHasOnlyItsOwnersPrivileges`.

**Cost.** A view whose owner has only column privileges keeps the source's clock.
