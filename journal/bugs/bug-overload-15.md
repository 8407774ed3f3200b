# overload-15: `pg_typeof` of a `reg*` column was `refcursor`

**Found by** an independent test of the fixes for overload.

**How it showed.** `pg_typeof` and `pg_column_size` described the substitute type that the fix of engine-7 had introduced.

**Cause.** They accept any type.

**Fix.** A stage with such an input refuses them with 0A000.

**Test.** `InputTableLayoutTest.objectReferenceDoesNotRevealItsLocalType`.

**Cost.** None.
