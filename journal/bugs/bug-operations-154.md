# operations-154: running exports fail if a role that cannot log in reaches the gateway first (open)

**Found by** an independent test of the fix for bug-operations-130.md.

**How it showed.** The new role's password file was missing, and the gateway got the configuration 8 s before the other nodes. The gateway moved, and a running export failed with 08006. With the file on all nodes together, it finished.

**Cause.** `ServerChecker` requires a login as the new role only once its own node has the new file. Until then the node reports the server as reachable and takes it over, which closes the previous role's session.

**Open.** No fix was tried. A node's report does not say for which role it holds, so a fix would change the gossip protocol. It would also keep the source unavailable to new queries while another node can read it.

**Test.** `MixedConfigurationTest.gatewayStaysIfOnlyItsFileHasARoleThatCannotLogIn` is marked as an intermittent failure.
