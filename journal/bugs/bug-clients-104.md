# clients-104: a widened type changed a temporary table's values

**Found by** an independent test of recent fixes.

**How it showed.** After a source changed `int` to `float8`, `char(2)` to `char(4)` and `numeric(5,1)` to `numeric(9,3)`, stored whole rows had other padding and scale, and `(fees).id / 2` was 2.5.

**Cause.** `LosslessTypeChanges` required only that the values compare equal.

**Fix.** Padding, scale and integer arithmetic must stay the same too, also for domains and composite types.

**Test.** `DerivedTypesTest.storedWholeRowNeverChangesItsPaddingScaleOrArithmetic`, which failed without the fix, and `storedDomainValueNeverChangesItsArithmetic`.

**Cost.** After such a change the temporary table fails with 55000 until it is created again.
