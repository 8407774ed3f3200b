# operations-131: after an upgrade from 0.2.0, a completely answered SQL query had a `failed` ID

**Found by** an independent test of the operator's tools.

**How it showed.** The last node of 0.2.0 drained a SQL query without a quorum. Its client got every row; after the upgrade, its report had 08006.

**Cause.** 0.2.0 had recorded the outcome only in `deliveries.v1`, and cc4fe318 removed that file's reader.

**Fix.** Before it takes over a SQL query of 0.2.0, the leader asks the query's node for the stored outcome and commits it (`DeliveryMigration`).

**Test.** `DeliveryMigrationTest`.

**Cost.** One new request between nodes; no stored format changes. Such a query stays unfinished until its node starts, for at most 5 minutes per
leader. If the node starts later, the ID is `failed`; 0.2.0 waited 3 s.
