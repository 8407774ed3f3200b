# K65: the case of the unused subquery skipped random plans

**Found by** a review of the tests' history.

**How it showed.** The case skipped `RANDOM` and `FORCED_SWITCHES`, and its table had once been moved to a source of the node's version.

**Cause and fix.** See bug-K32.md.

**Test.** "A subquery that no row reaches takes no time" in `cases/queries.sql` runs under all plans of `CasesTest`, which can no longer skip one. Its table is
back at source `c`.
