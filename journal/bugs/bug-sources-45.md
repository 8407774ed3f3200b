# sources-45: a domain over a composite type failed after the composite changed

**Found by** an independent test of the fix of K12, which had caused it.

**How it showed.** After `ADD ATTRIBUTE`, node stages that used the domain failed with "type with OID ... does not exist" for minutes.

**Cause.** The domain was created again under the same OID, whose hash covered only its own definition. Pooled backends kept its old base type.

**Fix.** The hash also covers the types that it consists of, at any depth.

**Test.** `ImportedTypesTest.domainFollowsAChangeOfItsCompositeType`, which failed without the fix.

**Cost.** None expected; not measured.
