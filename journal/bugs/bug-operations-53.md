# operations-53: `check` read all of a large view

**Found by** an independent test of the catalog's fixes.

**Symptom.** It took 48 s instead of 2 s.

**Cause.** The fix of operations-26 trusted a view's estimated rows.

**Fix.** `check` compares no views. `init` gives each 3 s, and names those that it could not compare.

**Test.** `InitAndCheckTest.neitherCommandWaitsForASlowView`.

**Cost.** Not measured; none is expected.
