# engine-8: EXISTS with a further condition was quadratic

**Found by** an independent test of execution on the nodes.

**How it showed.** A semi-join of 200,000 with a million rows, on five distinct keys and `<>`, exceeded 60 s. PostgreSQL took 0.3 s.

**Cause.** With the outer input as the hash table, every probe row evaluated the condition against every row of its key, including those that had matched. Range joins did the same.

**Fix.** Probes unlink matched rows from their chains, and range joins skip matched rows.

**Test.** `OperatorEquivalenceTest.semiJoinSkipsTableRowsThatHaveMatched`.

**Cost.** Such probes no longer overlap their cache misses; not measured.
