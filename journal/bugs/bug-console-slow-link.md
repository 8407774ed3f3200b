# The console did not name the slow link

**Found by** an independent test of the console in Chromium.

**How it showed.** Behind a link of 1 Mbit/s, a running query was "95% not yet reported". After its cancellation the client was blamed, or for a larger result the source. After a hedge, a healthy link was named. A failed coordinator was not named.

**Cause.** A stage's `network_ms` counted only complete streams. A source that ran ahead of its transfer counted as the bottleneck. The time before a hedge's dispatch counted as its network time, and an abandoned stage's receiver was taken to be the coordinator.

**Fix.** An incomplete stream counts up to its last chunk, unless only abandoned stages read it. `backlog_ms` is the work whose rows have not arrived, and the console shows it as network time. The time before a later stage's dispatch belongs to the replaced plan. The verdict names the nodes of failed attempts.

**Test.** `ExecutionSummaryTest`, `ConsoleTest.namesBothRegionsOfSlowTransfer` and `attributesTheTimeBeforeAHedgeToTheReplacedLinkAndNamesTheFailedNode`.

**Cost.** A stage's stored report has one more field. A backlog that a slow reader on another node causes also counts as network time. A running stage with a partitioned output has no `backlog_ms`.
