# Limits of gateways that 0.5.0 keeps

Each option below was judged from the code. None was built or measured.

| Limit | Option | Why it was not taken | Test |
|---|---|---|---|
| A return to a server's own gateway, without a standby, ends snapshots under 1 s old | Move only when no snapshot is open | A busy server has no such moment, and the leader's view is 300 ms old. An exact move needs both sessions at once, which is what such a server's budget lacks. | `MixedConfigurationTest` has the related reload. |
| A change of a source's settings ends its session | Keep the session until its leases end | The fence ends an earlier session of the same role, so new queries would have to use the old one, with its former TLS mode or hosts. | `SourceConnectionTest.runningStatementSurvives*` |
| A replica is not read while only the nodes cannot reach its primary | Measure it like a standby at a source's `url` | That bound can be 60 s too low, so a refusal would become stale rows. | `OpenSourceBugsTest.readsAStreamingReplica*` |
| Fewer than 4 connections hold back vacuum | Let new queries wait until the exporter's transaction has ended | Every lookup would wait for the longest export. | `OpenSourceBugsTest.rotates*WithFewConnections` |
| A role's limit is ignored among several roles | A budget for each role in the ledger | Claims have no role, and all sessions must compute the same division. | `SharedServerTest.guaranteesStayWithin*` |
| A statement outlives its query when a node is paused or cut off | A shorter lease at the server | The server sees only silence, and 15 s are needed for a congested link. | `statementOfAPausedCoordinator*` |
| All databases of a server start their statements at once | One semaphore for each address | A paused export keeps its permit, so queries could deadlock across databases. A permit that expires avoids that, but adds waves of round trips that admission does not predict. It needs one scheduler for the server. | `ManyDatabasesTest.databasesShareTheSlotsOfTheirServer` |
