# history-144: another node answered with a view's previous row type

**Found by** an independent check of clients' records.

**Symptom.** After one node had confirmed a view's new columns, `to_json(ROW(...)::shape)` at another returned the previous names.

**Cause.** Only a query that read a saved view's rows asked the log's leader for the latest views.

**Fix.** So does one that uses its row type; see [history-142](bug-history-142.md).

**Test.** `ViewRowTypeTest.everyNodeSeesACommittedRowType`. Without the fix, its failure depends on the delay of replication.

**Cost.** Such a query needs a round trip to the leader, and fails with 57P03 without a quorum.
