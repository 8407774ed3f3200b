# clients-110: `INSERT ... SELECT` refused an expression for a domain's column (partly open)

**Found by** an independent test of recent fixes.

**How it showed.** With `CREATE DOMAIN code AS text NOT NULL`, `INSERT INTO copy SELECT upper(code) FROM contacts` failed with 0A000. It worked in 0.2.0.

**Cause.** The refusal of casts to a domain with an omitted constraint also applied to the assignment casts of the `INSERT`.

**Fix.** Those casts are accepted, and the write checks their results as in [clients-103](bug-clients-103.md).
That check had also missed casts of a temporary table's text column, which it took for the table's own conversion.

**Open.** As [documented](../../docs/sources.md#tables), the refusal remains for other casts, which include those of several `VALUES` rows beside a subquery.

**Test.** `TemporaryTableTypesTest.insertSelectChecksItsAssignmentCasts`, which failed without the fix. `insertSelectAssignsToADomainOverAnArrayWithALength` passes since [clients-130](bug-clients-130.md).

**Cost.** One more private transaction for each such column; not measured.
