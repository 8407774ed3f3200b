# history-26: a second copy that fitted nowhere gave 57P03

**Found by** an independent check of clients' records under faults.

**How it showed.** The query failed with the SQLSTATE of an outage.

**Cause.** Replication kept only the last failure's message.

**Fix.** It keeps 53100.

**Test.** `ReplicatedResultStoreTest.reportsAFullDiskIfNoOtherNodeCanStoreTheCopy`.

**Cost.** None.
