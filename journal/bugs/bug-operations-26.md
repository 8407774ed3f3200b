# operations-26, operations-37, operations-38: `init` misjudged or failed on four kinds of table

**Found by** an independent test of the operator's tools.

**Symptom.** Equal tables became partitions, which doubled their rows, if they were large without a portable key, were views, or
differed in scale (operations-26). An unpopulated materialized view ended `init` (operations-37). Values were declared for a
column that was mapped to text (operations-38).

**Cause.** Tables that were not compared counted as different. Samples used each source's collation, and hashes the unwidened
text. One table's error was fatal, and values were proven for the stored column.

**Fix.** Small deterministic views are compared, and so are large tables of similar size, in full if they cannot be sampled.
Scales and padding are normalized. `init` names each table that it has not compared. An unreadable table counts as empty, and
mapped columns get no values.

**Test.** `InitAndCheckTest.initRecognizesEveryKindOfCopyAndDeclaresNoValuesOfMappedColumns`.

**Cost.** `init` reads more. Not measured.
