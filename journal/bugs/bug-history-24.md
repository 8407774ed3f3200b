# history-24: a client's pauses were learned as query time

**Found by** an independent check of clients' records under faults.

**Symptom.** After one user's slow cursors, other users' lookups were estimated at over a second and refused.

**Cause.** Every query's actual time trained the calibration.

**Fix.** A query whose client paused for over 200 ms between two batches does not.

**Test.** `ClientPauseTest`.

**Cost.** Not measured; none is expected.
