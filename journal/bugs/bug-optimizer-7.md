# optimizer-7, sources-19: each page range of a scan evaluated a subquery again

**Found by** independent tests of the optimizer and of the sources.

**How it showed.** A filter by one sampled value returned the rows of several values.

**Cause.** `Locator.listDivisibleScans` checked the determinism of a join's other input, but not of subqueries.

**Fix.** It checks the subqueries of every operator above the scan.

**Test.** `CasesTest` with `cases/volatility.sql`.

**Cost.** Such a scan is one statement. Not measured.
