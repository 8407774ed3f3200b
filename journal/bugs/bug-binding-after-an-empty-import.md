# A name passed to another schema's table after a REVOKE

**Found by** a tester of the operator's tools.

**How it showed.** `us.orders` stood for `sales.orders`, beside a later `public.orders`. A new role got its grants 10 s after the reload. From then on, the name and its saved views read `public.orders`.

**Cause.** A binding was dropped as soon as no readable table had its name, and the next import preferred `public`.

**Fix.** The bindings of a name that several schemas had are kept while its tables are missing, up to 10,000 such names. Keeping every binding was rejected: a table that is dropped and later created in another schema would never get its name. Matching the OID would miss a restore.

**Cost.** If all tables of such a name are dropped and only another schema's returns, it stays `SOURCE."SCHEMA.TABLE"`.

**Test.** `TableBindingsTest.ambiguousNameKeepsItsTableThroughAnEmptyImport`.
