# clients-5, durability-2, history-2, history-3: nodes read outdated saved views

Independent tests of the SQL clients, of durability and of client histories found it. After a replacement had
committed, another node answered from the old definition. A restarted node said 42P01, read another relation
of that name, or ignored `DROP VIEW IF EXISTS`.

**Cause.** Analysis and DDL used the node's gossiped copy of the views, and nothing compared it with the log.

**Fix.** A linearizable read of the log follows each analysis that fails, reads a saved view, lists relations,
or names a relation that a saved view could hide, and precedes DDL. If the installed version differs, the node
installs the views and analyzes again.

Checking the version in the query's save would have cost no round trip. It was rejected, because the extended
protocol has described the old columns by then.

**Test.** `ViewTest#showsCommittedChangeOnOtherNodeAtOnce`,
`ViewRecoveryTest#viewSurvivesUncommittedDropAndRestartWithoutQuorum`.

**Cost.** Those statements wait for one more commit of the log, and fail with 57P03 without a quorum. Other
queries are unchanged. Not measured.

The manual said that every query gets its ID after two round trips, which execution overlaps. For those statements this no
longer holds: the read decides which definition is analyzed, so it precedes planning and execution. A current answer matters
more than that latency, and docs/operations.md now states the exception.
