# Writes and documents made opaque values on a node

**Found by** a review of the fix for [stubs](bug-computing-with-stubs.md).

**How it showed.** `INSERT INTO t VALUES ('POINT(1 1)')` into a temporary table's `geometry` column read back as that text, and a join on `point::text` found no row. `jsonb_to_record`, `jsonb_populate_record`, `xmltable` and a literal of a table's row type also returned their input text.

**Cause.** The fix trusted every stored text to be a source's output, although a write has no algebra to mark. It knew only literals, parameters and casts, and no row types of tables.

**Fix.** A stored `geometry` or `geography` stays marked, so a source may parse it. A node accepts it only in PostGIS's hexadecimal form. JSON and XML functions that return an opaque value are refused, since no source evaluates them. Row types of tables count. An empty array, and a row whose opaque fields are NULL, make no such value; refusing the latter had failed `SessionEquivalenceTest`. For other opaque types a node cannot recognize the printed form, so `OpaqueValueCheck` refuses a write that stores a value which neither its query nor a temporary table has supplied.

**Cost.** A regular expression for each stored geometry that a node reads. A write of a table with another opaque type reads all its values.

**Test.** `SourceFunctionTest.temporaryTableReturnsNoUnparsedGeometry`, `temporaryTableReturnsNoUnparsedOpaqueValue`, `temporaryTableKeepsOnlyOpaqueValuesThatASourceHasPrinted` and `nodeNeverComputesWithAStub`.
