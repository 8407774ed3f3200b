# operations-91: `check` accepts certificates with which a node cannot join

**Found by** an independent test of the certificate check.

**How it showed.** A node had another node's certificate, or one for servers only. `check` called the configuration valid.

**Cause.** It compares neither the subject with the node's ID nor the key usage with a client's.

**Fix.** It checks both.

**Test.** `InitAndCheckTest.checkRejectsTheCertificateOfAnotherNode` and `checkRejectsACertificateWithoutClientAuthentication`.

**Cost.** `check` also rejects such a certificate of a single node, which has no peer yet.
