# clients-44: stored composite values do not follow their type's attributes (partly open)

**Found by** an independent test of the SQL clients; the stale value by a developer.

**How it showed.** After a source adds an attribute, a temporary table with that type fails with 55000.
After `DROP ATTRIBUTE fee, ADD ATTRIBUTE fee int`, it returned the old `fee`, where PostgreSQL returns NULL. So did a saved view's constant.

**Cause.** The values are positional text, and the check of [clients-43](bug-clients-43.md) compared only names.

**Fix.** The import has the attributes' numbers. A temporary table, or a saved view with a constant of the type, fails with 55000 once a name has another number. A node reinstalls its views after such a change.

**Open.** Values are not adapted. That was not implemented: it needs a rewrite of nested literals, also in the parameters of a query that finds the change while it runs.

**Row types.** A stored whole row, or a view's constant of a table's row type, kept the old value of a last column that was dropped and added again, because a logical table has no attribute numbers. Both are now refused (../clients-dependencies.md). A view of an earlier release keeps its constant.

**Failed attempt.** A view with a constant of a table's row type recorded the table's definition hash, and failed once that changed under the same column names. It broke views after harmless DDL (bug-clients-160.md), and was undone.
The hash also cannot decide if the names change: `DROP a, ADD a` must keep the value of `b`, and `DROP a, DROP b, ADD b, ADD a` must not. An exact check needs column numbers in the schema cache.

**Test.** `TemporaryTableTypesTest.replacedAttributeDoesNotKeepItsStoredValue` and `replacedAttributeDoesNotKeepItsValueInAViewConstant`, which failed without the fix.
`SavedViewTypesTest.refusesToStoreAValueOfARowType` covers row types. `SessionEquivalenceTest.temporaryTableFollowsAddedAttribute` is expected to fail.

**Cost.** The schema cache has version 7. An older cache is read, but lacks the numbers until its source is reached.
