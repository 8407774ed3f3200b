# clients-22: a pause within a pipeline counted against statement_timeout

An independent test of the SQL clients found it. The next query failed with 57014 at once.

**Cause.** Its time started when the previous statement ended.

**Fix.** It starts at the first message after an Execute.

**Test.** `ProtocolRobustnessTest#excludesPauseWithinPipelineFromStatementTimeout`.

**Cost.** None.
