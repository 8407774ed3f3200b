# A connection of the previous role survived a takeover

**Found by** `SourceConnectionTest`, which failed now and then.

**How it showed.** After a change of role and a takeover from an unresponsive gateway, connections of the previous role remained in 7 of 40 runs on a busy machine. The test had been narrowed to wait for a warm pool.

**Cause.** There were three. The watchdog ends the sessions that exist when it finds the successor, but the previous role's pool went on warming, so a login could be in flight. Once its session was ended, the replaced server could log in again as the previous role before its close callback ran; the listed sessions showed that in 6 of 80 runs. In 2 of 80, the test hid the gateway's disconnections before the watchdog had started, which no gateway can handle.

**Fix.** That pool logs in only for a waiting statement, and the watchdog starts once no login is in flight. A replaced server closes when it loses its session.

**Test.** `SourceConnectionTest.takeoverFromAnUnresponsiveGatewayClosesTheConnectionsOfThePreviousRole` changes the role with a cold pool again, and lets the gateway hang once its watchdog runs. It failed 11 of 80 runs without the fix, and none of 160 with it.

**A login that takes long.** That test no longer met a login in flight, so `loginInFlightDoesNotOutlastATakeoverFromAnUnresponsiveGateway` holds the start-up packets until after the takeover. It showed that the watchdog never started: the smaller pool closed its idle workers in favor of those logins.
The pool now keeps one for the watchdog, which waits at most 2 s for logins. A new worker has an `idle_session_timeout` of 15 s until its warm-up has found the control connection at the server, so a login that arrives after a takeover ends by itself.

**Cost.** The previous role's remaining statements may wait for a login.
