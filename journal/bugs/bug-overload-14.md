# overload-14: a lookup in a wide input lost its index

**Found by** an independent test of the fixes for overload.

**How it showed.** A correlated subquery over 300 columns reached its timeout. The fix of engine-6 had caused this.

**Cause.** Its key had been packed into an array.

**Fix.** Lookup columns are never packed, and fixed-size columns count with their real size.

**Test.** `InputTableLayoutTest.lookupColumnOfAWideInputIsIndexed`.

**Cost.** None.
