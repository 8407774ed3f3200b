# operations-83: a table with a multirange fails while a source misses the upgrade (open)

**Found by** an independent test of the upgrade.

**How it showed.** One source was down during the upgrade. A table with `copies` and a user-defined multirange failed with 42804 until that source returned, although its other copy was up.

**Cause.** The cached schema of that source has the type as opaque, and a new import has it as a multirange, so they count as different types.

**Not fixed.** No fix was attempted.

**Test.** `CatalogServiceTest.mergesAMultirangeWithTheOldCacheOfASourceThatIsDown`, expected to fail.
