# LDAP, OIDC and service accounts

**Problem.** Every analyst needed an entry in a file that is copied to each node, and a BI tool's viewers all looked like one user.

**What any node must know.** A node that takes a query over checks its grants again, and has never seen the user's password or token.

| Option | Verdict |
|---|---|
| Ask the provider by name | Impossible for OIDC, and it needs a search account for LDAP. An outage would lose an acknowledged query. |
| Replicate each login's groups | A new replicated table, and a commit in every login. |
| *Chosen:* save the user's groups with the query | One field of `QueryContext`. The grants of those groups are still read from the current users file. |

**Removing a user.** A session binds again with its own password on its first statement after each interval, so no search account is needed, and a locked account or changed password counts
too. The price is a password in the node's memory. A rejected password is never sent twice, because directories lock accounts. HTTP requests share one such identity for each name and password; without that,
the console's polling would bind twice a second. During an outage, failing open forever would break the bound on removal, and failing at once would end 400 sessions for a restart of the directory; 15 minutes is a guess between them.

**Groups follow the rules of the users file.** A half-copied or outdated file could revoke an account's grants but not a group's, because groups were resolved into accounts. `RightsLimit` now carries both.

**Names.** A DN matches without regard to case, so `ROOT` could bind as the directory's `root` and pass the check against local names, and one person could have several fair shares. The user's name is therefore
read back from the entry. Directory users have the account ID `directory`, so they never own a local user's queries.

**Failed logins.** A limit for each name alone lets anyone lock out an administrator, so it applies to a name at an address. Taking a token before each attempt would refuse a pool that opens 20 valid connections
at once. The limit is checked before the attempt and again before its result is revealed.

**`SET ROLE`** is a session parameter, and the client is derived from it at each use. `SET LOCAL`, rollback, savepoints and prepared statements then needed no code.

**What went wrong.** The first host name test connected to 127.0.0.2 and was not refused, though `localhost` is: the LDAP library accepts any certificate for a numeric loopback address. OpenLDAP's GnuTLS cannot read the
EC keys that `create-certificates` writes, so the test makes its own.

**Not built.** The console has no redirect to the issuer, which needs a client registration and sessions with cookies. LDAP has no search for the user's DN, and no nested groups.
