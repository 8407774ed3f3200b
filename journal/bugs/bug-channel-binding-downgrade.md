# An Ed25519 certificate turned channel binding off

**Found by** a review of the known limits.

**How it showed.** Under `channel_binding=prefer`, a login succeeded although the client had seen another certificate than the server's, if that one was signed with Ed25519. An impostor could so relay SCRAM.

**Cause.** RFC 5929 defines no binding for such a signature, and the client then told the server that it supports none.

**Fix.** The login fails, unless `sslmode=verify-full` has identified the server, or the URL has `channel_binding=disable`. The like gap of LDAP on loopback [was fixed](bug-ldap-assumptions.md).

**Cost.** An unverified source with such a certificate needs one of those settings.

**Test.** `PostgresConnectionTest.bindsTheChannelUnlessThatIsDisabled`.
