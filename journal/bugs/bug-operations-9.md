# operations-9, history-8: a node that the source rejects stayed its gateway

**Found by** an independent test of the operator's procedures, and an independent check of clients' records under faults.

**How it showed.** Every query on the source failed with 08001, although other nodes could log in.

**Cause.** Nodes tested only a TCP handshake.

**Fix.** After two seconds of failure they log in. A success is valid for a minute.

**Test.** `ClusterTest.movesAServerFromTheGatewayWhoseLoginItRejects`.

**Cost.** While a node is rejected, it tries once a second, and each other node briefly takes a connection once a minute.
