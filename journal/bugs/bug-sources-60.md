# sources-60: a constraint from a child's second parent was not hashed

**Found by** an independent test of the fix of history-54.

**Symptom.** A child inherited its CHECK from a second parent. After that constraint was widened under the same name, queries still skipped the source and missed its new rows.

**Cause.** The hash omitted the expression of every inherited constraint, since the parent's is hashed. A second parent is not part of the table.

**Fix.** It omits the expression only if the hashed parent has an inheritable CHECK of that name, which PostgreSQL requires to be equal.

**Test.** `ProofInputsTest`, case `second_parent`, which failed without the fix.

**Cost.** One catalog lookup for each inherited constraint; not measured. The hashes of other tables do not change.
