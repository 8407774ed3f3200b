# clients-142: a temporary table's row loses its fields in a subquery or array (open)

**Found by** an independent test of the SQL clients. 0.2.0 fails too.

**Symptom.** A field of a scalar subquery that returns a temporary table's whole row fails with 42703, and `unnest` of an array of such rows in `FROM` with 0A000. `(NULL::t).a` fails too.

**Cause.** From the code: stages cannot name the row type, so it becomes `record`, and these nodes lack the field list that [clients-33](bug-clients-33.md) added to others.

**No fix was tried.** Each kind of node needs its own translation.

**Test.** `SessionEquivalenceTest.selectsAFieldOfATemporaryRowFromASubquery` and `unnestsAnArrayOfTemporaryRows` are expected to fail.
