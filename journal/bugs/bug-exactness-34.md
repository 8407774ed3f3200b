# exactness-34: 23514, 54000 and 42704 on rows that a join removes were not retried

**Found by** an independent test of recent fixes.

**How it showed.** Conditions with `code::positive`, `chr(code)` or `language::regconfig` failed where PostgreSQL answers.

**Cause.** `DataErrorRetry` did not list these SQLSTATEs.

**Fix.** It lists them and 42602. A result over `limits.max_result_mb` is not retried, and oversized parameters keep their own retry.

**Test.** `StageErrorTest.syntaxErrorInTheValueOfAnExcludedRowIsRetried`.

**Cost.** A query that fails with one of them under every plan runs up to three times.
