# clients-44: stored composite values do not follow their type's attributes (partly open)

**Found by** an independent test of the SQL clients; the stale value by a developer.

**How it showed.** After a source adds an attribute, a temporary table with that type fails with 55000.
After `DROP ATTRIBUTE fee, ADD ATTRIBUTE fee int`, it returned the old `fee`, where PostgreSQL returns NULL. So did a saved view's constant.

**Cause.** The values are positional text, and the check of [clients-43](bug-clients-43.md) compared only names.

**Fix.** The import has the attributes' numbers. A temporary table, or a saved view with a constant of the type, fails with 55000 once a name has another number. A node reinstalls its views after such a change.

A table's columns have no numbers in the schema cache, and adding them would change its format. Only the table's definition hash covers them. So a new view with a constant of a table's row type
records that hash in its type bindings, and fails with 55000 once the hash differs while the column names are the same. `NULL` and whole rows are no such constants.

**Open.** Values are not adapted. That was not implemented: it needs a rewrite of nested literals, also in the parameters of a query that finds the change while it runs.
A table's stored whole row keeps the old value of a last column that is dropped and added again. So does a view's constant if the table's column names have changed too.
The hash cannot decide that case: `DROP a, ADD a` must keep the value of `b`, `DROP a, DROP b, ADD b, ADD a` must not, and both give the same names and an unknown hash. An exact check needs the numbers.
From the code, a view that was saved without the numbers or the hash is not checked either, nor is a constant of a view's row type that contains a table's row.

**Test.** `TemporaryTableTypesTest.replacedAttributeDoesNotKeepItsStoredValue`, `replacedAttributeDoesNotKeepItsValueInAViewConstant` and `replacedColumnDoesNotKeepItsValueInAViewConstant`, which failed without the fix.
`replacedColumnDoesNotKeepItsValueInAWholeRow`, `replacedColumnBeforeANewColumnDoesNotKeepItsValueInAViewConstant`, `viewConstantRemainsReadableAfterANewConstraint` and `SessionEquivalenceTest.temporaryTableFollowsAddedAttribute` are expected to fail.

**Cost.** The schema cache has version 7. An older cache is read, but lacks the numbers until its source is reached.
A view with a constant of a table's row type must also be replaced after any other change of the hash, such as a new constraint, unique index or column type, or a major upgrade of the source.
