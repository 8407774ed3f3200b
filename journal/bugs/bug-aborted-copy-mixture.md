# A node applied what an aborted `scp` had left

**Found by** a review of the fix for [partial files](bug-partial-operator-files.md).

**How it showed.** The file had the new text's first blocks and the old text's rest. It had both markers and no writer, so it was applied.

**Cause.** Nothing compared it with the previous reading.

**Fix.** `scp` writes blocks of 16 KiB or more, and truncates last. A mixture therefore keeps the inode, the size and the end of the previous file. `OverwriteDetector` refuses such a change of a larger file, for the configuration and the users. A users file's revocations still apply.

**At a start,** the node compares each file with a fingerprint of its last intact reading, in the data directory, and refuses to start with a mixture. Applying the running node's rule there was wrong, as a review found: an edit by hand that kept the length would have prevented the next start. An insertion or deletion shifts all the copied text after it, so a start also requires that the last 512 bytes of a block have changed, and nothing after it.

**A replaced file was refused at first,** as an independent test of the operator's tools found: ext4 gives the file of a `git checkout` or `install` the freed inode number, and a tightened row filter stayed unapplied. The creation time is now part of the file's identity. On a file system without creation times, nothing is detected.

**Open.** A start accepts a mixture whose copied part shifts nothing, or whose older text the node has never read. Its bytes could be those of an edit by hand, and a digest in the file would refuse every such edit. `ConfigReloaderTest.startsWithNoMixtureThatAnAbortedCopyLeaves` is the expected failure.

**Cost.** An edit in place of a file over 16 KiB that keeps its length is refused too, until a restart, with the remedy in the log.

**Test.** `ConfigReloaderTest.appliesNoMixtureThatAnAbortedCopyLeaves` and `UsersFileTest.grantsNothingFromAMixtureThatAnAbortedCopyLeaves`; `restartsWithNoMixtureThatAnAbortedCopyLeaves` in both; `ConfigReloaderTest.appliesAFileThatWasDeletedAndCreatedWithTheSameSize`.
