# clients-83: a source's DDL rounds whole rows in a temporary table

**Found by** an independent test of the fix of clients-70.

**How it showed.** A temporary table held whole rows of a source's table. After the source changed a column to `numeric(10, 0)`, the stored 1.499 read as 1.

**Cause.** For a relation's row type, only the attribute names are recorded.

**Fix.** The table also records the column types, and fails with 55000 unless each new type holds every old value (`LosslessTypeChanges`).

**Open.** PostgreSQL refuses the `ALTER` and keeps answering. A node has only the current row type to parse the stored text with.

**Test.** `DerivedTypesTest.storedWholeRowIsNeverRounded`, which failed without the fix. `storedWholeRowKeepsItsScale` is expected to fail.

**Cost.** A narrower type is an error even if the stored values fit it. Each use of such a table takes one more local lookup; not measured.
