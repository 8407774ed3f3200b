# access-33, access-37, access-40, operations-62, operations-64: access to a result of 0.2.0 depended on the current views

**Found by** an independent test of the operator's tools.

**How it showed.** After a revocation, a user replaced her view with `SELECT 1` and read its old result again. A user with all the grants could not read a result once its view was dropped.

**Cause.** The fix of K15 analyzed the result's SQL against the current views, and returned any error.

**First fix.** The user also had to be able to read each source table that the result's stages name, under some name or below any granted view.
A second independent test broke it both ways. A grant on a filtering view opened a result of the whole table (access-37), and the text search
refused results of unchanged granted views (operations-64).

**Fix.** The analysis alone decides if the SQL names only tables and granted views. With another configured view, or a saved one of 0.2.0
(access-40), each table of
the stages must be readable or be one of the analysis. If a name is gone, or a view was saved since the upgrade, each must be readable by its own
grant. If the stages then name no table of a source, all its views must be.

**Source views without a name.** A stage has the definition of a view that calls `now()` in place of its name. Beside another table's name it went
unchecked, so its result was served after a revocation. `InlinedViews` now finds the catalog's definitions in the stages, outermost first. If one is
left that the catalog no longer has, and the analysis has no view of that server, the user must be able to read all relations of the sources there.

**Limit.** 0.2.0 recorded nothing else. A user who drops or replaces a saved view over a granted view loses its old results. This ends with the
results' retention.

**Test.** `UpgradeTest.checksAResultOfEarlierReleaseByTheTablesThatItRead`, `refusesAResultOfEarlierReleaseWhoseTableIsOnlyBelowAnotherGrantedView`,
`refusesAResultOfEarlierReleaseWhoseViewThatReleaseReplaced` (access-40) and `servesAResultOfEarlierReleaseWhoseGrantedViewReadsOtherTablesNow`, which failed without the fixes.
So did `refusesAResultOfEarlierReleaseWhoseDroppedViewJoinedARevokedSourceView` and `checksAResultOfEarlierReleaseByTheOutermostSourceViewOfItsStages`.
`requiresAnAdministratorForAnOldResultAfterItsSavedViewIsDropped` and `...IsReplaced` show the limit.

**Cost.** Each read of such a result searches its stages for the catalog's tables. Not measured.
