# operations-65: `check` disagreed with the node

**Found by** an independent test of the operator's tools.

**How it showed.** It accepted a truncated node certificate, a key of another certificate, and views that always fail with 0A000. It rejected a working view of `crosswind.sources`.

**Cause.** It read only `ca.crt`, installed no system tables, and did not rewrite references to the catalog.

**Fix.** It loads the TLS files of each node whose key it can read, and verifies a signature of that key. `SchemaChecker` installs the system tables, and reads each view as an administrator's query would.

**Test.** `InitAndCheckTest.checkRejectsANodeCertificateThatIsTruncatedOrHasAnotherKey` and `checkRejectsExactlyTheViewsThatANodeCannotRead`. Both failed without the fix.

**Cost.** One analysis for each view.
