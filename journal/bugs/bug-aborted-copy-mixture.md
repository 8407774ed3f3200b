# A running node applied what an aborted `scp` had left

**Found by** a review of the fix for [partial files](bug-partial-operator-files.md).

**How it showed.** The file had the new text's first blocks and the old text's rest. It had both markers and no writer, so it was applied.

**Cause.** Nothing compared it with the previous reading.

**Fix.** `scp` writes blocks of 16 KiB or more, and truncates last. A mixture therefore keeps the inode, the size and the end of the previous file. `OverwriteDetector` refuses such a change of a larger file, for the configuration and the users. A users file's revocations still apply.

**No fix exists at a start:** the bytes equal those of an edit by hand, and a digest in the file would refuse every such edit. `ConfigReloaderTest.startsWithNoMixtureThatAnAbortedCopyLeaves` is the expected failure.

**Cost.** An edit in place of a file over 16 KiB that keeps its length is refused too, with the remedy in the log.

**Test.** `ConfigReloaderTest.appliesNoMixtureThatAnAbortedCopyLeaves` and `UsersFileTest.grantsNothingFromAMixtureThatAnAbortedCopyLeaves`.
