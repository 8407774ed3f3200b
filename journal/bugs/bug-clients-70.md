# clients-70: views and temporary tables took another source's type of the same name

**Found by** an independent test of the fix of sources-48.

**Symptom.** A temporary table had source b's domain `weight numeric(10,3)`. Once source a used its own `weight numeric(10,0)`, 1.499 read as 1, and any write stored that. Saved views changed likewise.

**Cause.** Both refer to types by name, and the first source in the configuration gets the plain name.

**Fix.** Both record a `TypeBinding` for each imported type and collation, and fail with 55000 unless `ALTER` statements or merged enum labels explain its current definition. A view is checked after its text has been applied to its columns' current types, so it follows a column whose type only got another name.

**Rejected.** Comparing only the order of labels missed domains, composites and enums without common labels. Requiring equal definitions would fail views at each added label or constraint. Comparing the order of renamed labels too refused views that did not name them.

**Open.** Views that earlier builds saved with their inputs have no bindings until they are replaced. PostgreSQL would still answer: `temporaryTableKeepsItsEnumWhenItsSourceNoLongerUsesIt` is expected to fail.

**Test.** `ImportedTypesTest.nameThatAnEarlierSourceTakesIsRefused` and `savedViewFollowsItsColumnWhoseTypeGetsAnotherName`.

**Cost.** The query log has format version 4. A view must also be replaced if its own source recreates a type with another base or order.
