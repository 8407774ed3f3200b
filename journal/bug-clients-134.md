# clients-134: `INSERT ... SELECT` refuses an element or field as its target (open)

**Found by** an independent test of temporary tables. 0.2.0 has it too.

**Symptom.** `INSERT INTO t (c[1]) SELECT ...` and `INSERT INTO t (c.f) SELECT ...` fail with 42601.

**Cause.** Not traced, and no fix was tried.

**Test.** `ArrayAssignmentTest.insertAssignsAnElementOfItsTargetColumn` is expected to fail.
