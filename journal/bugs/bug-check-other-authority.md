# `check` accepted a `ca.crt` of another authority

**Found by** a reading of the fix of operations-65.

**How it showed.** `check` called the configuration valid although `ca.crt` had not issued the node's certificate.

**Cause.** It loaded both files, but only a handshake compares them.

**Fix.** It verifies the certificate with the JDK's trust manager, as a peer does. `ca.crt` may hold several authorities.

**Test.** `InitAndCheckTest.checkRejectsAnAuthorityFileWithoutTheIssuerOfTheNodeCertificate`, which failed without the fix.

**Cost.** None.
