# access-11: two TLS modes differed from libpq

**Found by** an independent test of access control.

**How it showed.** `sslmode=require&sslrootcert=system` accepted any certificate. `prefer` failed at a server with only `hostnossl` lines, and after a failed handshake.

**Cause.** `system` became "no root certificate", and there was one connection attempt.

**Fix.** As in libpq, `system` requires `verify-full`, and `prefer` tries again without TLS.

**Test.** `SourceConnectionTest.refusesTheSystemTrustStoreWithoutHostNameVerification` and `PostgresConnectionTest.onlyPreferConnectsWithoutTlsAfterARejectionOrAFailedHandshake`.

**Cost.** A URL with `sslrootcert=system` and a weaker mode no longer connects.
