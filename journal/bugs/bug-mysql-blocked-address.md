# A MySQL server blocks a node's address (open)

**Found by** a review of the known limits.

**How it shows.** After `max_connect_errors` logins that fail on the server's certificate, the server refuses the node until its host cache is flushed.

**Cause.** The driver abandons the handshake, which the server counts.

**No fix was built.** A backoff only delays the block. A fix must finish the TLS handshake with the untrusted server, and send it a login without a password, which moves the certificate's verification out of the handshake.
Under `sslmode=prefer`, the gateway could read the greeting before it chooses TLS.

**Test.** `MySqlConnectorTest.completesTheHandshakeWithoutItsPasswordAfterAnUntrustedCertificate` is the expected failure.
