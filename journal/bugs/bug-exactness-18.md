# exactness-18, exactness-20: a computed column was NULL for an outer join's unmatched rows

**Found by** an independent test of the fixes of K8 and sources-22.

**How it showed.** After `LEFT JOIN offers ON ... AND expires > now()`, where `offers` has its own clock, `now()` was NULL for unmatched rows
(exactness-18). So was a source's cast whose function is not strict, and `s || '!'` of a NULL `s` was not NULL (exactness-20).

**Cause.** Equal expressions shared one column of the scan, so a later one read the column that the ON clause had added to the nullable side.
The expansion of `||` into a cast lost the operator's strictness.

**Fix.** Each occurrence gets its own column. One that cannot reach it is refused with 0A000, as before those fixes. The expansion tests for NULL.

**Test.** `SourceSemanticsTest.clockOfAScanIsNotNullForUnmatchedRows` and `userDefinedCastKeepsItsValueOrIsRefused`.

**Cost.** One column for each occurrence; not measured.
