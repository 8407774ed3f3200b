# operations-4, sources-11: a proof survived a change that its hash did not cover

**Found by** an independent test of the operator's tools, and one of sources.

**Symptom.** Rows were skipped for good after a source was repointed to a server with a wider constraint (operations-4), or got a
partition without the constraint of the others' parent (sources-11).

**Cause.** The hash identified a constraint by its OID, and ignored inherited ones.

**Fix.** It has each constraint's expression, and the inherited constraints of each partition.

**Test.** `StaleCatalogTest.proofDependsOnTheConstraintsExpression` and `partitionIsNotSkippedByAConstraintThatANewLeafLacks`.

**Cost.** Not measured; none is expected.
