# exactness-171: a saved view reads another attribute of a composite column

**Found by** an independent test of the fix in bug-clients-141.md. It predates that fix.

**Symptom.** A view of `unnest(ARRAY[composite_column])` returns another attribute after one is dropped and added again. So did one of `jsonb_populate_record(NULL::fee, ...)` if the new attributes had other names. A plain `(f).net` follows the name if that passes to another attribute.

**Cause.** The deparsed alias list is positional. A view records only the types in its `pg_depend`, which omits those of the columns that it reads.

**Fix.** bug-exactness-170.md covers the second form. A view now also records the types that its functions in `FROM` return, and the attributes that it selects (../clients-dependencies.md).

**Test.** `TemporaryTableTypesTest.viewDoesNotReadAnotherAttributeOfAnExpandedColumn` failed without the fix.
