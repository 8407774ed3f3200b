# optimizer-19: overloads that changed between versions ran at older sources

**Found by** an independent test of the optimizer.

**How it showed.** With nodes on PostgreSQL 18 and a source on 15, the quarter of a negative interval was wrong, and `max(bytea)`, `AT
LOCAL` and others failed.

**Cause.** Functions were allowed by name, and all casts that do not start from text.

**Fix.** The test includes argument types. A comparison of the catalogs of versions 15 and 18 found nine new overloads of allowed names and
six new casts; all are excluded. So are fields of intervals, differences of timestamps, casts from `jsonb` and interval parameters, whose
behavior for infinity or JSON null changed.

**Test.** `CasesTest` with `cases/source-evaluation.sql`.

**Cost.** These run on a node if the source has another major version. Not measured.
