# policies-6, 12: wrong assumptions about identity providers

**Found by** an independent test of the access guards, and a review of the libraries and protocols.

**How it showed.** A paused `ldaps://` server hung logins and open sessions. An idle `SET ROLE` session failed in an outage. Six sessions locked an account after a change of its password. A password with `pwdReset` could read tables. Any trusted certificate passed for a loopback address. A token of type `application/at+jwt` was rejected, and a provider's login under a local name was not audited.

**Cause.** The library gives the handshake no timeout, and skips the name for loopback. A role's identity expired with the recheck interval. Each session repeated its own rejected bind. A bind can succeed only to allow a change of the password.

**Fix.** `LdapSocketFactory` sets the timeout and the JDK's check of the name. Roles are kept for the outage limit. A node's sessions with the same credentials share one identity, so each node repeats a changed password once. The bind sends the password policy control. The full media type is accepted, and the name is checked within the audited attempt.

**Test.** `SignInTest`.

**Cost.** Not measured. Open: an ID token that lists the audience is accepted, because nothing portable tells it from an access token.
