# A join of two sources' views gets useless passes, and then fails

**Open.** Found by an independent test of the limits.

**How it showed.** Two sources each had a plain view of one table, and their join needed 1.4 times the spill space. It failed with `53100` in four of four runs; over HTTP it first ran 18 executions in 73 s. The same join of the tables took 3 to 12 s.

**Cause, from the code.** `PassDivider.isRepeatable` needs chunks or `SPLITTABLE_ROWS`. A view has no chunks, and `StatementDivider` drops that flag for a long scan, so a deterministic statement counts as unrepeatable.
`SpillRetry` then triples the passes up to 32, although no input is read again, and each takeover repeats that. Long scans of MySQL tables probably have the same gap.

**Fix.** None was tried. Determinism should be recorded apart from the choice to split, and the retries should stop when no input repeats.

**Test.** None.
