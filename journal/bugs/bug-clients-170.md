# clients-170, clients-171: two uses of a temporary table's row type fail (open)

**Found by** an independent test of the fix in bug-exactness-140.md, from which both are regressions. 0.2.0 refused the cast.

**Symptom.** A volatile `ROW(...)::t` as a direct argument of `WITHIN GROUP` fails with 42803. A set-returning field is refused with 0A000, even if it has one element.

**Cause.** `VolatileValues` makes the argument read an ungrouped marker column. The refusal is intended, since an empty set gave NULL.

**No fix was tried.** The earlier fix stays, since wrong values are worse than these errors.

**Test.** `VolatileValuesTest.evaluatesVolatileRowOfTemporaryTableAsDirectArgument` is expected to fail. `refusesSetReturningCallInRowOfTemporaryTable` shows the refusal.
