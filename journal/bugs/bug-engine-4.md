# engine-4: arithmetic on infinite timestamps and intervals failed

**Found by** an independent test of execution on the nodes.

**How it showed.** On PostgreSQL 18, `valid_to - shipped_at` with one `infinity` failed with 22008, and a sum over an infinite interval with 0A000.

**Cause.** Java implemented version 15, which has no infinite intervals, and did not know the private PostgreSQL's version.

**Fix.** Interval arithmetic and `extract` handle infinite operands. The expression compiler gets the version, which decides whether a difference or product may become infinite.

**Test.** `ScalarEquivalenceTest.callsOnInfiniteValuesMatchPostgres18` compares every supported function with version 18.

**Cost.** None measured.
