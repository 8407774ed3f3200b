# extremum-with-ties: `max` under WITH TIES failed with 21000

**Found by** the general query generator (schema 33021).

**How it showed.** `SELECT max(id) ... ORDER BY 1 FETCH FIRST 1 ROW WITH TIES` failed with "more than one row returned by a subquery".

**Cause.** The plan had no subquery, so the error is PostgreSQL's own. It turns `max` into a subquery with `LIMIT 1` on an index, which appears
to inherit WITH TIES. The reference had chosen another plan.

**Fix.** A limit over at most one row drops WITH TIES.

**Test.** `CasesTest` with `cases/queries.sql`.

**Cost.** None.
