# history-51: `actual_ms` omitted most of an outage of the cluster

**Found by** an independent check of clients' records under faults.

**How it showed.** A query that took 166 s, of which all nodes were down for 150 s, reported 65 s.

**Cause.** A takeover limits the query's age to the log's clock plus a minute, so that a wrong wall clock cannot time it out. That clock stops with the cluster, and the report used the same age.

**Fix.** `actual_ms` adds what the wall clock shows beyond that age. The timeout and the stages' start times still omit it.

**Test.** `QueryStatusTest.actualTimeIncludesAnOutageOfTheCluster`, which failed without the fix.

**Cost.** A wall clock that is ahead lengthens the reported time of a query that it takes over.
