# A node exited with "initdb failed" and no reason

**Found by** a fault test that filled the disk during a start, once.

**Cause.** From the code, the message was `initdb`'s output, which goes to a file on the same disk.

**Fix.** The message also has the exit status and the free space. `initdb` deletes its files when it fails, so that can be some tens of MB.

**Test.** `PostgresInstallationTest.reportsTheStatusAndFreeSpaceIfInitdbCannotWriteItsError`, with a silent program. The full disk was not run again.
