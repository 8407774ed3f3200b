# A partition's errors revealed a row that a policy hides

**Found by** a review of the MySQL sources; the PostgreSQL cases by the tests of this fix.

**How it showed.** A restricted user's `WHERE id = 3` failed with 23514 if the hidden row 3 was outside its partition's values. After a PostgreSQL partition had dropped a column, reading that column failed with 42703 only if some row matched.

**Cause.** The source evaluated the guard and the lost column beside the user's conditions, and before a row filter that was costlier or ran on a node.

**Fix.** [A flag column](../errors-of-hidden-rows.md) replaces the guard, and a lost column fails the plan.

**Test.** `HiddenRowErrorTest`, and `MySqlSourceTest.raisesNoErrorForAHiddenRowOutsideItsPartition`, which was an expected failure.
