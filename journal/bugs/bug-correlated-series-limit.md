# correlated-series-limit: a correlated `LIMIT` does not stop a series (open)

**Found by** a developer's comparison with PostgreSQL.

**Symptom.** The subquery `(SELECT n FROM (SELECT generate_series(1, 1000000000000) n) s WHERE n > id LIMIT 1)` times out. PostgreSQL answers at once.

**Cause.** Not traced. Probably the decorrelated join reads the whole series before the limit applies.

**Test.** `CasesTest.stopsASeriesAtTheLimitOfACorrelatedSubquery` is expected to fail.
