# sources-30: proof checks saturated a control connection

**Found by** an independent test of the fix of K6.

**Symptom.** With 3,650 partitions at a source and 40 queries a second, the source counted as unreachable, and was skipped by a
dropped constraint.

**Cause.** Each check took 0.1 s, and they queued without bound.

**Fix.** A gateway runs one check at a time for each set of tables. Requests that arrive meanwhile share the next.

**Test.** `SharedReadsTest`.

**Cost.** A query may wait for two checks. Not measured.
