# A constant `geometry` mask failed in a join of two sources

**Found by** a review of the fix for [stubs](bug-computing-with-stubs.md), which had caused it.

**How it showed.** With `masks: {point: "'POINT(0 0)'"}`, a join with another source's table failed with 0A000.

**Cause.** Only expressions with a column moved into their table's scan, so a node had to parse the constant.

**Fix.** A constant that only a source can evaluate moves too, if it is a whole column over one table's rows.

**Cost.** The source sends the constant with each row.

**Test.** `SourceFunctionTest.returnsAConstantGeometryMaskFromAJoinOfTwoSources`.
