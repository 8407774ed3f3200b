# exactness-111: a left join on a list of columns compares all pairs of rows (open)

**Found by** an independent test of exactness. 0.2.0 has it too.

**Symptom.** `trips LEFT JOIN sites ON id IN (origin, destination)`, with 100,000 rows at each of two sources, reached a timeout of 30 s. PostgreSQL takes 0.24 s, and Crosswind's inner join 0.32 s. `= ANY (ARRAY[a, b])` times out under some plans.

**Cause.** By EXPLAIN, the left join keeps its OR and runs in Java without a key. For `= ANY`, a source joins shipped arrays without an index.

**No fix was tried.**

**Test.** `CasesTest.leftJoinsOnAListOfColumnsWithinTheTimeout`, in which both forms timed out. It is marked as intermittent, since more cores may finish in time.
