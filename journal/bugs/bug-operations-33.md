# operations-33: a wrong password was accepted on a reused connection

**Found by** an independent test of the operator's procedures.

**How it showed.** Credentials whose Base64 differed only in case got the earlier answer.

**Cause.** Jetty's header cache ignores case by default.

**Fix.** It is case-sensitive.

**Test.** `AccountTest.comparesCredentialsWithCaseOnOneConnection`.

**Cost.** None.
