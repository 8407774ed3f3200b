# exactness-1: catalog listings were empty during a schema change

An independent test of exactness found it. While anyone saved a view, `information_schema` returned no rows.

**Cause.** A schema change revoked the grants of all reader roles, also of those that a statement was using,
and then reused their names.

**Fix.** A statement leases its role. Grants never change, names are never reused, and only unused roles are
dropped. A schema change waits for statements that started within the last second, so that they do not miss a
table between its drop and its creation.

**Test.** `CatalogQueryTest#keepsGrantsOfRunningListingWhileViewIsSaved`.

**Cost.** A schema change, and the analyses behind it, can wait up to 1 s.
