# A thousand sources

## Problem

With a database for each branch, a fleet has 1,000 sources on a few servers. Almost every background task ran for each source, and
read something that grows with the sources: all backends of the server, all its locks, or all servers of the cluster. Both costs were
quadratic. With three nodes and 1,000 sources on three shared cores, the cluster was not healthy after three minutes: logins timed out,
nodes counted as down, and gateways moved, which started the logins again.

## What grew with the fleet

| Cost | Cause | Change |
|---|---|---|
| Load probes | Each database probed the same server, with its own budget of 0.5% of a core | One probe serves all databases of an instance and address. Each monitor still subtracts its own stages. |
| Checks of an unreachable server | A source that waited for its first login counted as unresponsive, so every node opened a connection to it each second, and tried a login | It does not count while other logins at its address succeed. The databases of an address share a handshake, and a ping. |
| Imports | All started at once. Each plans several large catalog queries in a cold backend. | Four at a time for each address. A node stays unhealthy beyond its minute while imports still end. |
| Samples of running statements | Five a second for each database, of 8 ms each: `pg_locks` had 16 advisory locks for each control connection. A slow server thus got slower. | The databases share six samples a second, and hold four locks each |
| The connection ledger | Each session read every claim each 4 s, or 0.25 s when it borrowed. A regular expression took 11 µs for each backend. | `LIKE`, and intervals in proportion to the sessions |
| Logins | Six for each source at the start, and more after any statement. Each new backend plans the table checks again. | Two, until statements wait or a scan runs |
| The cost model | Built from all servers, up to 100 times a second | A server's state is read at its first use |
| Telemetry | Each tick built a report of each server and compared it for each peer | A server without stages is polled twice a second, and an unchanged report is not compared |
| A node's status | Listed every connected server, so each login was a change of role for all nodes | Only servers that can have a standby gateway |
| Planning | Seven passes over all partitions, and a quadratic one for printing | A summary of each table's partitions. The pruner remembers which values pass each comparison. |
| The configuration | Lookups by name were linear | Indexes |
| The catalog | One merge for each import, with a cubic vote on the locale | A merge is followed by a pause of four times its duration |
| Proofs | 50 reads a second at each source | 1,000 reads a second for each gateway, but at least five rounds |
