# Host checks exceeded a standby's budget

**Found by** a tester of sources as they are deployed.

**How it showed.** 12 databases listed a standby as their second host and as a replica. With `max_connections: 30`, it had 36 connections, lastingly.

**Cause.** Each session kept its own connection to every other listed host, outside the budget.

**Fix.** Each session still logs in once, since a database or role can be rejected or fenced by itself. Of a node's sessions whose answers have the same instance and state, one keeps polling. When its answer changes or its session ends, the others log in again.

**Limit.** That one connection for each node is still outside the budget. Counting it needs a claim in the ledger of a server at which the cluster may have no session.

**Cost.** One more login for each poll that starts.

**Test.** `SourceAccessTest.databasesOfOneServerShareTheirHostCheck`.
