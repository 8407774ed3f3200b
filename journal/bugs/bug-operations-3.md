# operations-3: `search_path` skipped a source that had not been imported

**Found by** an independent test of the operator's tools.

**Symptom.** After an upgrade, `orders` under the path `archive, public` read `public.orders`.

**Cause.** The private PostgreSQL skips a missing schema, and takeovers did not wait for the first import.

**Fix.** An unqualified name that resolves behind such a source waits for its import, and fails with 57P03 if the source is down.
Takeovers wait for the catalog.

**Test.** `StaleCatalogTest.nameIsNotResolvedBehindASourceThatHasNotBeenImported`.

**Cost.** Not measured; none is expected.
