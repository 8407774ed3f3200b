# operations-27: an edited mapping narrowed other columns while its source was down

**Found by** an independent test of the operator's tools.

**Symptom.** `weight / 1000` became an integer division in the healthy partition.

**Cause.** A partition whose expressions had not been described was left out when types were merged.

**Fix.** Its other columns count. The type of the undescribed expression, and those of a source that has never been imported,
cannot be known; see bug-operations-46.md.

**Test.** `StaleCatalogTest.columnKeepsItsTypeWhileASourceCannotDescribeAnotherColumn`.

**Cost.** Not measured; none is expected.
