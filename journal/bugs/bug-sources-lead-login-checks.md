# sources-lead-login-checks: the nodes' login checks exceeded `max_connections`

**Found by** an independent test of the cluster under faults, as a lead: one sample had 21 connections for a limit of 20.

**How it showed.** With four nodes, a limit of 8, a busy source and one node with a wrong password, the source had 9 connections, two of them `crosswind check`.
That recurred after a minute. Freezing the path for 6 to 12 s did not show it, so the cause is inferred for the first sample.

**Cause.** While any node fails to reach a server, every node logs in, all at about the same time. The gateway leaves only one connection free.

**Fix.** A connected gateway checks nothing, and has no entry for its server in its status. Beside it, only a node whose last login failed logs in. After a failed handshake, logins wait 4 s,
in which the gateway can reconnect and end its old connections.

**Open.** Checks still overlap without a connected gateway, or when several rejected nodes are accepted again at once. A lease from the leader would serialize them, but would also make each
hanging login delay the other nodes' verdicts, on which failover depends. It was not tried.

**Test.** `ClusterTest.onlyARejectedNodeLogsInBesideAConnectedGateway`. `loginChecksOfSeveralNodesDoNotOverlap` is expected to fail.

**Cost.** A second node with a wrong password is noticed only once it is needed as the gateway, which can add one move to a failover. Not measured.
