# clients-132: `INSERT ... SELECT` refused a domain over an array of a `NOT NULL` domain

**Found by** an independent test of recent fixes.

**How it showed.** Assigning `ARRAY[left(name, 3)]` to such a column failed with 0A000. It worked in 0.2.0.

**Cause.** The fix of [clients-110](bug-clients-110.md) recognized an assignment cast below one array cast, but not below a second domain's cast.

**Fix.** It accepts any chain of implicit array and domain casts. The write checks the result.

**Test.** The `required_codes` and `required_array` cases of `ArrayAssignmentTest.insertStoresOnlyValidArrays`. All four fail without the fix.

**Cost.** None.
