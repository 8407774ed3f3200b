# operations-83: a table with a multirange fails while a source misses the upgrade

**Found by** an independent test of the upgrade.

**How it showed.** One source was down during the upgrade. A table with `copies` and a user-defined multirange failed with 42804 until that source returned, although its other copy was up.

**Cause.** The cached schema of that source has the type as opaque, and a new import has it as a multirange, so they count as different types.

**Fix.** Until its next import, such a type counts as another source's multirange of the same name.

**Test.** `CatalogServiceTest.mergesAMultirangeWithTheOldCacheOfASourceThatIsDown`, and `StateStoreTest` with the caches of two builds.

**Cost.** A base type outside any extension is merged in the same way if it has the name of another source's multirange.
