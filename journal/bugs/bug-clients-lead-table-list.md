# clients-lead-table-list: `GET /v1/tables` listed outdated views

A review of the fix for clients-5 suspected it. After `DROP VIEW` had committed, another node still listed the view.

**Cause.** Unlike a catalog query, the endpoint did not read the log first.

**Fix.** It installs the latest views first.

**Test.** `ViewTest#listsCommittedViewOverHttpOnOtherNodeAtOnce`.

**Cost.** The request waits for one commit of the log, and needs a quorum. Not measured.
