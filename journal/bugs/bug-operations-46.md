# operations-46: the default collation depended on the sources that had been reached

**Found by** an independent test of the operator's tools.

**Symptom.** At a first start with most sources down, text compared under the remaining source's locale.

**Cause.** Without `postgres.locale`, the locale is the most common among the imported sources.

**Fix.** `init` writes `postgres.locale` if the sources differ. Without the key, a query that depends on the default collation fails
with 57P03 while the sources that were never reached can still change the majority. So does a query whose values such a source
can change by widening a table's columns (the rest of operations-27): it divides their integers, takes a root or logarithm, or uses a `real`.

**Test.** `FirstImportTest`, `InitAndCheckTest.initRecognizesEveryKindOfCopyAndDeclaresNoValuesOfMappedColumns`.

**Cost.** Those queries fail although they do not read the missing source, until its first import. No answer could be right for
every locale or type that it may have. Other queries run, but `*` and a result's type names can still change.
