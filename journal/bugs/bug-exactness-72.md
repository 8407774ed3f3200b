# exactness-72: a LIMIT over LATERAL or UNION ALL did not stop early

**Found by** independent tests of the fix of [exactness-60](bug-exactness-60.md).

**How it showed.** Queries of 0.1 s timed out, and a recursion that only its LIMIT ends never ended. Also reported as exactness-81.

**Cause.** `SortKeyPropagator` gave sort keys to a LIMIT or a window, which then read its whole input.

**Fix.** They get keys only from `Decorrelator`, which reads the whole input anyway.

**Test.** `CasesTest` with `cases/subquery-order.sql`.

**Cost.** As before the fix of exactness-60, a LIMIT or a window can lose the order of a subquery inside LATERAL or UNION ALL. Two passing cases became the expected failure `CasesTest.keepsTheOrderOfASubqueryAcrossLateralAndUnionAll`.
