# serial-default: the default of a temporary table's `serial` column fails (open)

**Found by** an independent test of the SQL clients. 0.2.0 has it too.

**Symptom.** The table is created, but an `INSERT` that omits the column fails with 42501. Identity columns work.

**Cause.** The default calls `nextval`, which a node revokes with the other refused volatile functions.

**No fix was tried.**

**Test.** `TemporaryTableTypesTest.serialColumnGeneratesValues` is expected to fail.
