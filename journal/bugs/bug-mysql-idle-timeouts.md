# MySQL's idle timeout was too short for a slow result, and too long for a hung gateway

**Found by** a review of the MySQL sources.

| How it showed | Cause | Fix, and its cost |
|---|---|---|
| Through a link of 27 kB/s, 900 kB from MariaDB did not arrive within the 60 s of the test. MySQL delivered them in 33 s. | The server times the idle transaction once the result is in its send buffer. After 15 s, MariaDB resets the connection. | While the gateway reads such a result, it sends `COM_STMT_CLOSE` for an unknown statement, which has no answer and restarts the timer. |
| After a gateway had hung and the account had changed, the source was blocked for 20 minutes. | Pooled connections hold their slots, and another account may not kill them. | They time out after 30 s, and get a keepalive after 10 s. A failed login tries the next slot. |

Slots that are named by account would block nothing, but double the connection budget.

**Test.** `MariaDbTimeoutTest`.
