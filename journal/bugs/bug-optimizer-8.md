# optimizer-8, sources-2: equal keys with different texts returned a row twice

**Found by** independent tests of the optimizer and of the sources.

**How it showed.** A lookup of the keys `101` and `101.00` at a distant source returned 5,164 rows instead of 3,000.

**Cause.** Keys are divided among statements by their text, but only the stored column's type had to have one text for each value.

**Fix.** The keys' type must have that property too, and the column's equality.

**Test.** `RewriteConditionTest.splitsKeysAmongStatementsOnlyIfEqualKeysHaveEqualTexts`.

**Cost.** Such a lookup is one statement. Not measured.
