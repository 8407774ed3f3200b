# K12: an imported type's OID differs between nodes

**Found by** a review of the import.

**Symptom.** A client that caches a type's OID and connects to another node sees another number.

**Cause.** Each private PostgreSQL assigns its own.

**Fix.** PostgreSQL accepts a chosen OID only in binary upgrade mode. A node therefore rewrites the catalog rows of each type that it
has just created, and of its array, to a hash of its name and, except for an enum, its definition and those of its parts. Two types whose 30-bit hashes
collide get their OIDs in the order of creation. Tables' row types are not renumbered.

**Test.** `MixedConfigurationTest.importedTypeHasOneOidOnAllNodes`, with PostgreSQL 15 and 18.

**Cost.** One more statement for each imported type. Not measured.
