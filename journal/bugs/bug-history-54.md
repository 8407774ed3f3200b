# history-54: a child without a constraint hid behind another table's child

**Found by** an independent test of the fix in bug-history-45.md.

**Symptom.** A view read two partitioned tables. A new child of one lacked its siblings' CHECK, and the partition was still skipped.

**Cause.** The hash has the distinct definitions of the members, and the other table's children already had this one. Below two parents of one table, inherited constraints of equal name collided in the same way.

**Fix.** A definition includes the parent's ID, so only the leaves of one parent are interchangeable.

**Test.** `ProofInputsTest`, cases `child_of_one_input` and `reused_constraint_name`. Both failed without the fix.

**Cost.** A new intermediate partition changes the table's hash, which repeats its import and proof.
