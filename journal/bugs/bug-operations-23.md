# operations-23: `check` accepted a truncated `ca.crt`

**Found by** an independent test of the operator's tools.

**Symptom.** `check` passed, and the node then failed to start.

**Cause.** It tested only that the file was readable.

**Fix.** It parses the certificates.

**Test.** `InitAndCheckTest.checkRejectsATruncatedAuthority`.

**Cost.** Not measured; none is expected.
