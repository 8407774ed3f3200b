# clients-134: `INSERT ... SELECT` refused an element or field as its target (partly open)

**Found by** an independent test of temporary tables. 0.2.0 has it too.

**Symptom.** `INSERT INTO t (c[1]) SELECT ...` and `INSERT INTO t (c.f) SELECT ...` failed with 42601.

**Cause.** `WriteParser` accepted only names in the column list. The query is translated from the INSERT's target list, where such a target is an assignment node, which the translator does not know.

**Fix.** `InsertTargets` reduces each assignment to its value. The write repeats the column list, so PostgreSQL assigns the values, and the write checks the domains of the containers.

**Open.** A subscript that is not a literal fails with 0A000, because the write has neither the query's parameters nor its clock.
So does a computed value for an element or field whose domain has a constraint that [a cast cannot check](../../docs/sources.md#tables).

**Test.** `ArrayAssignmentTest.insertAssignsAnElementOrFieldOfItsTargetColumn` and `insertChecksAssignedElementsOfAConstrainedDomain`, which fail without the fix. `insertAssignsAnElementAtAComputedSubscript` is expected to fail.

**Cost.** One more pass over the text before an INSERT's query. Not measured.
