# operations-35, operations-36: some widened or optional columns failed

**Found by** an independent test of the operator's tools.

**Symptom.** `char(n)` and `interval(p)` did not widen (operations-35). An optional column failed if it had a NOT NULL domain or a
user-defined collation (operations-36).

**Cause.** A pattern omitted the types. NULL was cast to the domain, and the collation was refused.

**Fix.** The types widen, as does `bit(n)`. The NULL is an element of a NULL array, which has the domain without its check, and it
omits a user-defined collation.

**Test.** `SchemaImportTest.lengthsOfCharAndPrecisionsOfIntervalWiden` and `optionalColumnOfAnyDomainOrCollationIsNull`.

**Cost.** Not measured; none is expected.
