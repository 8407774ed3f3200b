# operations-24: moving the only voter's role founded a second log

**Found by** an independent test of the operator's procedures.

**How it showed.** The new voter started first and founded a log. The old one then deleted the real log.

**Cause.** A non-voter did not store that a log exists, and a retired voter believed the leader of any log.

**Fix.** A non-voter stores the mark `incomplete`, and a node with that mark founds no log. A retired voter moves a log with another ID aside.

**Open.** If every voter is replaced by a new machine in one edit, against the manual, and those start while all old nodes are down, they found a log. They cannot tell that from a new cluster whose non-voters are down. The old log stays in `query-log.damaged/`.

**Test.** `LogRecoveryTest.foundsNoSecondLogWhenTheOnlyVoterRoleMovesToANodeThatStartsFirst`. `LogRecoveryTest.keepsAQueryIfEveryVoterIsReplacedInOneEdit` shows what remains.

**Cost.** Non-voters have a `query-log/` too.
