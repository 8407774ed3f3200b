# durability-4: a long log of an old term won an election

**Found by** an independent test of durability.

**How it showed.** Five succeeded IDs were 404 after a restored voter elected a former leader, although a non-voter knew of the commits.

**Cause.** Nodes gossiped only the index of the last commit. An uncommitted tail made an old log long enough.

**Fix.** They gossip the log ID, term and index, and compare the term first.

**Test.** `LogRecoveryTest.electsNoLeaderWhoseLongLogIsFromAnEarlierTerm`.

**Cost.** The node protocol changes.
