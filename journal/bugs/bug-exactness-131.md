# exactness-131: a constant row comparison as a `ROLLUP` key was not NULL in the total

**Found by** an independent test of the fix in bug-exactness-121.md, which had caused it.

**Symptom.** On PostgreSQL 15, `((1, 2) < (1, 3)) IS NULL` was false in the total.

**Cause.** The comparison counted as a folded constant, but PostgreSQL does not fold it.

**Fix.** A row comparison does not count as folded.

**Test.** The row comparison in `grouping.sql`.

**Cost.** None.
