# K34, K66: the plan without rewrites failed on a row that a join removes

**Found by** the differential tests.

**How it showed.** `lookups JOIN latin_attributes USING (code) WHERE 10 / divisor > 0` failed with all rewrites disabled, and the case had
been narrowed to skip that plan. Three other inputs had been dropped from the tests (K66).

**Cause.** The private PostgreSQL moved the condition to its unindexed copy of the table.

**Fix.** In that plan, a barrier keeps a condition that needs a guard above the joins. A sum that is split at a join also evaluated `CASE
WHEN other.flag THEN x::int END` without its condition; it is no longer split if a result can fail.

The chosen plan still evaluates an unguarded condition at its scan, as PostgreSQL does whenever it scans that table, and can retry only
before it has sent a row.

The 42803 case on partitions and the hostile string `now` are back, and pass. Ordered grouping sets are generated again, without the WHERE
equality under which PostgreSQL's own order is wrong before version 18.

**Test.** `CasesTest` with `cases/queries.sql` and `cases/guards.sql`; `ExactnessTest`.

**Cost.** Guarded sums of casts, or of products that can overflow, are computed after their join. Not measured.
