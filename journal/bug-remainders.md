# The open parts of fixed bugs

Each bug's own file says what remains, and why. These tests show the remainders, and are marked as expected or intermittent failures.

| Bug | Test |
|---|---|
| K6 | `IncompleteCatalogTest.unreachablePartitionIsNotSkippedByADroppedConstraint` |
| K51 | `LinkEstimatorTest.isNeverOffThreefoldOnAFastLinkWithJitter` |
| operations-5 | `UnmarkedConfigTest.appliesNoTruncatedViewThatWasAppended` |
| operations-29 | `OpenSourceBugsTest.standbyWithoutConfiguredPrimaryIsNotReadBehindAStalledStream` |

These remainders have no test. None was written for those of history-32 and optimizer-30, nor for K18 and K45, which
need a saturated cluster of several processes.
