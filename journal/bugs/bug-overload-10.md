# overload-10: source-free queries ignored statement_timeout

An independent test of overload found it. A catalog query over HTTP ran for 30 s, and `SELECT 1` waited for a
slot without a limit.

**Cause.** One path had a constant timeout, and the other left it to PostgreSQL, which starts counting after
the wait.

**Fix.** One timeout covers the wait and the execution on all these paths.

**Test.** `ProtocolRobustnessTest#appliesStatementTimeoutToSourceFreeQueryThatWaitsForSlot`.

**Cost.** None.
