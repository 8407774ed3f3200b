# A former MySQL server answered while its successor rejected logins

**Found by** a review of the known limits, and an independent test of the connectors.

**How it showed.** After the address had moved to a server without the account, the former server answered without a bound, even once the account existed.

**Cause.** Only a successful login identified a server, and a rejected password is not repeated, because that can lock the account.

**Fix.** While logins fail, the gateway reads a greeting every 4 to 6 s. Its connection ID must lie between two readings of the control connection's counter `Connections`. Error 1130, which replaces the greeting, also closes the session.
A time limit on failed logins was rejected: it would end the sessions that outlast a change of password.

**Limit.** An address at which nothing answers proves no move, so the former server is still read.

**Test.** `MySqlConnectionTest.leavesAServerOnlyIfAnotherOneRejectsItsLogins`.
