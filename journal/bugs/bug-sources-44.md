# sources-44: `enum_range` lacked a committed label

**Found by** an independent test of the source connectors.

**How it showed.** Until the next poll, `enum_range(NULL::state)` missed a new label, unless the query read a column of that type.

**Cause.** A statement checks only the types of its tables' columns, and a query without tables checks nothing.

**Fix.** A query with `enum_range`, `enum_first` or `enum_last` refreshes the sources that define the enum, and is analyzed again. So it has
every label that was committed before it began. A source whose last poll failed, or that does not respond within 10 s, keeps its last labels.

**Test.** `ImportedTypesTest.enumFunctionsSeeEachCommittedLabel`, which failed without the fix.

**Cost.** One schema poll of those sources for each such query; concurrent queries share it. Not measured.
