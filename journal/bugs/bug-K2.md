# K2: a rolled-back voter could roll the log back

**Found by** a review of the manual's stated limits.

**How it showed.** Reproduced in a test: all voters restarted, one lagging and one restored, and those two overwrote the third.

**Cause.** No node knows the commit index after a restart.

**Fix.** No voter supports a log that ends before that of a live voter. An election waits up to 10 s for a live voter to read its files.

**Not fixable.** If a majority loses an entry, there may be no copy left. If one voter is restored while the only other holder is down, the two live voters have exactly the files and messages of a run in which the entry never existed. They must elect a leader in that run, since three voters survive the loss of one.

**Test.** `LogRecoveryTest.prefersTheNewestLogAfterAllVotersRestartWithOneOldDisk`.

**Cost.** The first election after a restart can be later.
