# K9: DDL at a foreign table's server is not detected (open)

**Found by** a review of the definition checks.

**How it showed.** It had not been observed. In the test, a query reads one foreign table, the remote server truncates and reloads a second in one transaction, and the query then counts 0 of its 100 rows.

**Cause.** The check reads only the source's catalog. The remote snapshot predates the new file.

**Fix.** None was tried. The role can read the remote catalog only through foreign tables that an administrator would have to create.

**Test.** `OpenSourceBugsTest.losesNoRowsOfAForeignTableThatItsServerRewrites`, expected to fail.
