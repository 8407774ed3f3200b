# access-12: a grant on a source with a dot covered another source's table

**Found by** an independent test of access control.

**How it showed.** `crm.eu.orders` covered `crm."eu.orders"`.

**Cause.** Grants were split at the first dot.

**Fix.** The longest name of a source counts, and either part may be quoted.

**Test.** `UsersFileTest.resolvesGrantsOnASourceWithADotInItsName`.

**Cost.** Adding a source `crm.eu` changes an unquoted grant `crm.eu.orders`.
