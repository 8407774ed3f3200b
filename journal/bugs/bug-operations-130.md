# operations-130: running exports failed if a source's new role could not log in (partly open)

**Found by** an independent test of the fix for bug-operations-101.md.

**Symptom.** The new role's password file arrived late, or its password was mistyped. Exports under the previous role failed with 08006. So did they after a second change of role.

**Cause.** The other nodes reported the server as reachable after a mere handshake, so its gateway moved every 2 s. A move closes the previous role's session.

**Fix.** After a change of role, another node reports the server as reachable only after a login, and no earlier than 4 s after a rejected one.

**Open.** A gateway keeps only one previous role, so a second change still fails the first role's exports. No fix was tried.

**Test.** `MixedConfigurationTest.gatewayStaysWhileASourcesNewRoleCannotLogIn`. `SourceConnectionTest.runningStatementSurvivesTwoChangesOfRole` is expected to fail.

**Cost.** If only another node gets the repaired password, the server moves there 4 s later than before.
