# clients-141: a view without a composite constant failed after its type changed

**Found by** an independent test of the SQL clients. 0.2.0 does not have it.

**Symptom.** A saved view with `CASE WHEN ... THEN composite_column END` or `NULL::type` failed with 55000 after a source dropped an attribute and added it again.

**Cause.** The checks of [clients-43](bug-clients-43.md) and [clients-44](bug-clients-44.md) covered every type in the view's `pg_depend`, which has the type of a NULL too.

**Fix.** A view records attribute numbers only for the types of the row constructors and non-null constants in its stored tree.
It records attribute names for the same types, so it also survives a renamed attribute.

**Unchanged.** A view that selects a field or has a function in `FROM` still records the names and [numbers](bug-exactness-170.md) for all of its types, and fails if they change or move. Otherwise it could read another attribute.

**Test.** `TemporaryTableTypesTest.viewWithoutACompositeConstantFollowsChangedAttributes`, which failed without the fix. `viewWithANullConstantDoesNotReadAnotherAttribute` guards the remaining check.

**Cost.** Saving a view scans its tree up to three times; not measured. The stored format is the same.
