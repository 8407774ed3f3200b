# source-authentication: a source's identity was checked less than libpq does

**Found by** comparing the client with libpq's documentation.

**Symptom.** `sslmode=verify-ca` without `sslrootcert` accepted any publicly issued certificate. Under `prefer` or `require`, an impostor could relay SCRAM or ask for the cleartext password, and no URL parameter prevented it.

**Cause.** The JDK's trust store was the default for both verifying modes. The client never read the offered SASL mechanisms.

**Fix.** `verify-ca` needs `sslrootcert`. SCRAM binds the channel if the server offers it, and URLs take `channel_binding` and `require_auth`. Unlike libpq, `prefer` goes without binding for a certificate that has no hash function, such as Ed25519, so that such servers keep working.

**Test.** `PostgresConnectionTest.urlRestrictsAuthentication` and `bindsTheChannelUnlessThatIsDisabled`.

**Cost.** One hash of the certificate for each login.
