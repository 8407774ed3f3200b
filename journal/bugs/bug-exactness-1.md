# exactness-1: catalog listings were empty during a schema change

An independent test of exactness found it. While anyone saved a view, `information_schema` returned no rows.

**Cause.** A schema change revoked the grants of all reader roles, also of those that a statement was using,
and then reused their names.

**Fix.** A statement leases its role. Only unused roles lose their grants and are reused. Dropping and
creating roles instead failed 4 of 1,003 listings with "permission denied to set role". A schema change waits for statements that started within the last second, so that they do not miss a
table between its drop and its creation.

**Test.** `CatalogQueryTest#keepsGrantsOfRunningListingWhileViewIsSaved`.

**Cost.** A schema change, and the analyses behind it, can wait up to 1 s.
