# The open parts of fixed bugs

Each bug's own file says what remains, and why. These tests show the remainders, and are marked as expected or intermittent failures.

| Bug | Test |
|---|---|
| K6 | `IncompleteCatalogTest.unreachablePartitionIsNotSkippedByADroppedConstraint` |
| K8 | `IncompleteCatalogTest.functionThatBuildsItsClockCallHasNoSecondClock` |
| K51 | `LinkEstimatorTest.isNeverOffThreefoldOnAFastLinkWithJitter` |
| operations-5 | `UnmarkedConfigTest.appliesNoTruncatedViewThatWasAppended` |
| operations-27 | `IncompleteCatalogTest.columnHasItsWidestTypeBeforeEveryPartitionIsImported` |
| operations-29 | `OpenSourceBugsTest.standbyWithoutConfiguredPrimaryIsNotReadBehindAStalledStream` |
| operations-34 | `OpenClusterBugsTest.replicaServesAnExpressionThatIsAddedWhileThePrimaryIsDown` |
| operations-57 | `IncompleteCatalogTest.lockedPartitionIsSkippedAfterUnrelatedDdl` |
| operations-58 | `IncompleteCatalogTest.returnedPartitionIsNotSkippedByADroppedConstraint` |

These remainders have no test. That of operations-1 needs two versions of ICU or the C library, and that of K11 two sets of time zone
data. None was written for those of switching-5, operations-50, history-32 and optimizer-30, nor for K18 and K45, which
need a saturated cluster of several processes.
