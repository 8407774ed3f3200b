# A granted view failed for a hidden row that it had computed with or sorted

**Found by** a review of the fix for [hidden rows below unions](bug-mysql-hidden-rows-below-unions.md).

**How it showed.** A view that grouped, ranked or computed with a zero date or a NUL, and then filtered on a node, failed with 22008 or 22021 for a user's `WHERE id = 4` on a hidden row.

**Cause.** A table deferred its errors only if the column itself reached the node's filter. Even then, the check ran before the computation, inside the barrier.

**Fix.** Any date or text that is read below such a filter defers the table's errors. The computation [flags its row](../errors-of-hidden-rows.md).

**Test.** `MySqlPushdownTest.raisesNoErrorForAHiddenRowBelowAComputationOrSort` and `failsIfAWindowCopiesAZeroDateToAVisibleRow`.
