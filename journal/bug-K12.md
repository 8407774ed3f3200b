# K12: an imported type's OID differs between nodes (open)

**Found by** a review of the import.

**Symptom.** A client that caches a type's OID and connects to another node sees another number.

**Cause.** Each private PostgreSQL assigns its own.

**Fix.** None. PostgreSQL accepts a chosen OID only in binary upgrade mode; see catalog-mapping.md. Rewriting the catalog rows of
a created type was not tried.

**Test.** `MixedConfigurationTest.importedTypeHasOneOidOnAllNodes`, expected to fail.

**Cost.** None.
