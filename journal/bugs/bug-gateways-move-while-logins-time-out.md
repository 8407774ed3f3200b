# One lost node failed most of a burst at saturated sources (open)

**Found by** an independent tester of the core.

**How it showed.** 150 servers shared 3 cores, and one of 5 nodes was killed or cut off for 2.4 to 5 s. In 4 of about 13 bursts, 228 to 804 acknowledged queries failed with `08006` or `08001`. With 16 cores for the servers, none of 7 bursts did.

**Cause,** from the logs and the code. The node's servers move away, and back once it has returned. That optional move waits only 3 s for the successor's login, and then takes the server from a gateway that works. The logins time out, the servers move again, and one server without a gateway for 20 s fails every query that needs its proof.

**Attempt.** A wait of a minute while the old gateway is connected was written, but not kept. The leader cannot tell a slow login from a server in recovery or behind a pooler, where no standby stays logged in, so each of those would keep a distant gateway for that minute. The successor should report that its login is still in progress. The burst needs 16 cores, and was not repeated.

**Test.** `GatewayMovePolicyTest.serverStaysAtAWorkingGatewayWhileItsSuccessorLogsIn`, expected to fail.
