# access-33, operations-62: access to a result of 0.2.0 depended on the current views

**Found by** an independent test of the operator's tools.

**How it showed.** After a revocation, a user replaced her view with `SELECT 1` and read its old result again. A user with all the grants could not read a result once its view was dropped.

**Cause.** The fix of K15 analyzed the result's SQL against the current views, and returned any error.

**Fix.** The user must also be able to read each source table that the result's stages name, under some name or through a granted view. A name that no longer resolves is no refusal.

**Limit.** 0.2.0 recorded nothing else. If it truncated a stage's SQL, or the stage has a source view's definition instead of its name, only the analysis checks that table.

**Test.** `UpgradeTest.checksAResultOfEarlierReleaseByTheTablesThatItRead`, which failed without the fix.

**Cost.** Each read of such a result searches its stages for the catalog's tables. Not measured.
