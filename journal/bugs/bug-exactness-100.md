# exactness-100: a WITH query over LATERAL returned sort keys in place of a column

**Found by** an independent test of the changes since 0.2.0. The fix of [exactness-60](bug-exactness-60.md) caused it.

**How it showed.** `array_agg` over a WITH query that joins a sorted subquery with `unnest` returned row numbers, if the WITH query had a second reference.

**Cause.** `SortKeyPropagator` put the keys of a join's left input before the right input's columns, but scans of a common table bind columns by position.

**Fix.** `deriveKeys` projects each result to the original columns, followed by the keys. That also covers a window's columns.

**Test.** `CasesTest` with `cases/subquery-order.sql`, whose cases for a join and a window failed without the fix.

**Cost.** None known.
