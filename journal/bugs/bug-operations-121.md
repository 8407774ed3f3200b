# operations-121: a takeover leaves the previous role's statements running

**Found by** an independent test of the fix for bug-operations-101.md, which caused it.

**Symptom.** A gateway was paused while queries finished under the previous role. The source had 24 to 26 connections with a limit of 20, and an `ALTER TABLE` still waited after 30 s.

**Cause.** The new gateway cannot terminate another role's backends.

**Fix.** One connection of the previous role runs a watchdog statement at the server. Every 0.1 s it checks whether a later gateway has connected as the new role, or its own control connection has ended. It then terminates its gateway's backends of the previous role. A takeover waits up to 1 s for them to exit.
The new gateway needs no credentials of the previous role. The original case now peaks at 19 connections, and the `ALTER TABLE` succeeds.

**Test.** In `SourceConnectionTest`: `takeoverFromAnUnresponsiveGatewayClosesTheConnectionsOfThePreviousRole` and `cancelledWatchdogRestartsAndKeepsTheLeasesOfThePreviousRole`.

**Cost.** The previous role keeps one more connection and snapshot until its queries end, so a change of role without failures needs one more free connection.
