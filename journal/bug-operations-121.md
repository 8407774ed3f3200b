# operations-121: a takeover leaves the previous role's statements running (open)

**Found by** an independent test of the fix for bug-operations-101.md, which caused it.

**Symptom.** A gateway was paused while queries finished under the previous role. The source had 24 to 26 connections with a limit of 20, and an `ALTER TABLE` still waited after 30 s.

**Cause.** The new gateway cannot terminate another role's backends.

**No fix was tried.** That fix stays, because without it every rotation fails the running exports, whereas this needs a hung gateway during one.

**Test.** `SourceConnectionTest.takeoverFromAnUnresponsiveGatewayClosesTheConnectionsOfThePreviousRole` is expected to fail.
