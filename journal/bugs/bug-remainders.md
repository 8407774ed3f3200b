# The open parts of fixed bugs

Each bug's own file says what remains, and why, and names the test that shows it. These tests, marked as expected failures, are named only here.

| Bug | Test |
|---|---|
| K6 | `IncompleteCatalogTest.unreachablePartitionIsNotSkippedByADroppedConstraint` |
| operations-5 | `UnmarkedConfigTest.appliesNoTruncatedViewThatWasAppended` |
| operations-29 | `OpenSourceBugsTest.standbyWithoutConfiguredPrimaryIsNotReadBehindAStalledStream` |

The remainder of optimizer-30 has no test, nor have K26 and K55.
