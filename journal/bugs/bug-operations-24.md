# operations-24: moving the only voter's role founded a second log

**Found by** an independent test of the operator's procedures.

**How it showed.** The new voter started first and founded a log. The old one then deleted the real log.

**Cause.** A non-voter did not store that a log exists, and a retired voter believed the leader of any log.

**Fix.** A non-voter stores the mark `incomplete`, and a node with that mark founds no log. A retired voter moves a log with another ID aside.

If one edit replaced every voter by a new machine, and those started while all old nodes were down, they still founded a log. They cannot tell that from a new cluster whose non-voters are down, so founding now waits for every listed node. An edit that also deletes all old nodes describes another cluster.

**Test.** `VoterChangeTest.foundsNoSecondLogWhenTheOnlyVoterRoleMovesToANodeThatStartsFirst` and `keepsAQueryIfEveryVoterIsReplacedInOneEdit`.

**Cost.** Non-voters have a `query-log/` too. A first start, or a reset, needs the non-voters as well. Setting a missing voter's `voter: false` no longer suffices, because that is exactly the file of the faulty edit; its entry must be deleted.
