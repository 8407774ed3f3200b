# operations-111: a stored spill limit let one query fill the disk

**Found by** an independent test of the attempt in bug-operations-102.md, which caused it.

**Symptom.** After a restart with 240 MiB free, one query's spill filled the disk, and other users' logins and queries failed.

**Cause.** The previous start's limit of 450 MiB applied although nothing had been freed.

**Fix.** The attempt was undone, since operations-102 fails only the large query. No test was added for the removed code.
