# clients-162: `INSERT ... SELECT` refuses some literal subscripts (open)

**Found by** an independent test of the fix in bug-clients-134.md.

**Symptom.** `c[+1]`, `c[0x10]` and a `U&` string as a subscript in the column list fail with 0A000.

**Cause.** `WriteParser.checkSubscripts` accepts only number and string tokens, `-` and `:`. No fix was tried.

**Test.** `ArrayAssignmentTest.insertAssignsAnElementAtASubscriptWithAPlusSign` is expected to fail.
