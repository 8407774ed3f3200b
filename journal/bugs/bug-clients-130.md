# clients-130: `INSERT ... SELECT` truncated array elements (partly open)

**Found by** an independent test of recent fixes.

**How it showed.** With `CREATE DOMAIN code AS varchar(3)`, a `code[]` column stored `{alp}` for `ARRAY['alpha']`. PostgreSQL and 0.2.0 fail with 22001.
`char`, `bit` and `varbit` were affected too, as were nested domains and an array field of a composite in several `VALUES` rows.

**Cause.** SQL has no syntax for an array's assignment cast, and the explicit cast truncates. Removing the array's type modifier missed the lengths inside domains and composites.

**Fix.** The translator converts the elements without a length, and parses the array's text as the target type, whose input function checks the length. No cast is removed from the tree any more.

**Open.** An array of a domain over an array with a length refuses (0A000) elements that need a cast function, such as `boolean` or `char` to `varchar`.

**Test.** `ArrayAssignmentTest.insertStoresOnlyValidArrays` and `insertChecksTheArrayFieldOfAComposite`, which failed without the fix. `insertConvertsNestedElementsWithACastFunction` is expected to fail.

**Cost.** Each such array is printed and parsed up to twice more; not measured.
