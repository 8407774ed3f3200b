# operations-91: `check` accepts certificates with which a node cannot join (open)

**Found by** an independent test of the certificate check.

**How it showed.** A node had another node's certificate, or one for servers only. `check` called the configuration valid.

**Cause.** It compares neither the subject with the node's ID nor the key usage with a client's.

**Not fixed.** No fix was attempted.

**Test.** `InitAndCheckTest.checkRejectsTheCertificateOfAnotherNode`, expected to fail.
