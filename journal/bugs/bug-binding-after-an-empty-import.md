# A name passed to another schema's table after a REVOKE

**Found by** a tester of the operator's tools.

**How it showed.** `us.orders` stood for `sales.orders`, beside a later `public.orders`. A new role got its grants 10 s after the reload. From then on, the name and its saved views read `public.orders`.

**Cause.** A binding was dropped as soon as no readable table had its name, and the next import preferred `public`.

**Fix.** A missing table keeps its binding, up to 2,000 names. Only a new table in `public` takes the name, and only while the own table is still missing; otherwise a dropped draft would block the name for good. The first fix kept only ambiguous names, and a tester passed it with a new role that sees more tables, and with a staging table.

**Limit.** If a never-seen table in `public` becomes readable one import before the name's own table, it takes the name. That equals a table that was dropped and created again.

**Cost.** A table that is dropped, and later created in another schema than `public`, is `SOURCE."SCHEMA.TABLE"`.

**Test.** `TableBindingsTest.ambiguousNameKeepsItsTableThroughAnEmptyImport` and `nameWaitsForItsTableBesideANewOneInAnotherSchema`.
