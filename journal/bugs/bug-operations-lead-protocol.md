# Incompatible builds had the same protocol version

**Found by** a review of the wire schema.

**Symptom.** None was run. By the schema, an earlier build of 0.3.0 would join, ignore the partition proofs and library versions of its stages, and reject messages with new error kinds.

**Cause.** `WireSchemaTest` permits appended fields, whether or not a receiver may ignore them.

**Fix.** The protocol has version 5.

**Test.** `WireSchemaTest` ties the version to `released.proto`. No test runs two builds together.

**Cost.** An upgrade from an earlier build of 0.3.0 cannot roll.
