# The open parts of fixed bugs

Each bug's own file says what remains, and why, and names the test that shows it. These tests, marked as expected failures, are named only here.

| Bug | Test |
|---|---|
| K6 | None; it is [a stated limit](../review-sql-limits.md) |
| operations-5 | `UnmarkedConfigTest.appliesNoTruncatedViewThatWasAppended` |
| operations-29 | None; it is [a stated limit](../review-sql-limits.md) |

The remainder of optimizer-30 has no test, nor have K26 and K55.
