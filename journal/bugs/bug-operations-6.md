# operations-6: a file that was unreadable once was never loaded

**Found by** an independent test of the operator's tools.

**Symptom.** After a copy as root and a later `chown`, a node kept its old configuration and users until the files were written
again.

**Cause.** The file's inode, time and size were recorded before it was read, and `chown` changes none of them.

**Fix.** `ConfigReloader` records them only after a successful load, so it reads an unusable file each second, and logs each error
once. The users file has its own reader, `UserDirectory`, which had the same mistake.

**Test.** `ConfigReloaderTest.readsAnUnreadableFileAgainAlthoughItsStampIsUnchanged`.

**Cost.** Not measured; none is expected.
