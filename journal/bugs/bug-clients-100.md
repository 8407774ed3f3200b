# clients-100: a literal in a condition failed a write of a temporary table (partly open)

**Found by** an independent test of recent fixes.

**How it showed.** `CREATE TEMP TABLE f AS SELECT id FROM src WHERE tags @> '{a}'` failed with 0A000 if the CHECK of the elements' domain calls a source's function. So did `INSERT ... SELECT` and `DELETE`.

**Cause.** The fix of [domain-writes](bug-domain-writes.md) refused every literal that it could not check, even one that is never stored.

**Fix.** That refusal skips `DELETE`, and the literals and parameters in a query's boolean expressions. Constraints that a node can evaluate still apply to them.
A refused `UPDATE` runs again as two statements: one finds its rows like a `DELETE`, and one assigns their values under all constraints.

**Open.** A condition accepts a literal that the source's function would reject, as a plain query does.

**Test.** `TemporaryTableTypesTest.constraintWithASourceFunctionAllowsLiteralsInConditions` and `constraintWithASourceFunctionAllowsALiteralInAnUpdateCondition`, which failed without the fix.
`constraintWithASourceFunctionRejectsAnInvalidLiteralInACondition` is expected to fail.

**Cost.** Such an `UPDATE` loads its table twice; not measured.
