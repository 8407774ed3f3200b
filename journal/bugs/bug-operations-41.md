# operations-41: a deleted `spill/` failed every query that spilled

**Found by** an independent test of the operator's tools.

**How it showed.** Such queries failed with 53100 until a restart.

**Cause.** The directory was created only at start-up.

**Fix.** It is created with each spill file.

**Test.** `SpoolTest.recreatesADeletedSpillDirectory`.

**Cost.** One system call for each spill file.
