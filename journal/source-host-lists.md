# Choosing among a URL's hosts

**Problem.** After a failover, the source was unreachable until its `url` was edited on every node.

| Option | Outcome |
|---|---|
| libpq's way: each connection tries the hosts in order | Rejected. A silent first host costs every connection 10 s, and a former primary that returns wins again, with stale rows. |
| Ask all hosts at once, once for each session | Chosen. All connections of the session go to that host, and still verify its instance. It costs one more login for each host and session, and up to 1 s if a host is silent. |
| Also adopt a promoted server that is only under `replicas` | Rejected. A promotion for a recovery test, followed by a short outage of the primary, would switch to diverged rows without any sign. A host list says that the operator means failover. |

Of several primaries the latest timeline wins. At first each node remembered only its own last choice, and asked the hosts only for a new session. That left two stale reads: a session stayed with a
former primary that kept its connections, and a new gateway that reached only the former primary read it.

| Option | Outcome |
|---|---|
| Ask the other hosts in every query | Rejected. Each query would wait for the farthest host, or for a timeout while one is down, and an unreachable host proves nothing anyway. |
| Log in to the other hosts at intervals | Rejected. A login costs a process and a log line, so the interval would be long. |
| **Keep a connection to each other host, and poll it every 0.5 s** | Chosen. One statement for each poll of a standby. |
| The timeline in the Raft log | Rejected. It needs a quorum and a new command, although a maximum merges without either. |
| **A maximum for each host list and system identifier, in a file on every node** | Chosen (`PromotionStore`). The identifier keeps `pg_upgrade`, which resets the timeline, from looking like a former primary. |

**Test.** `SourceAccessTest.followsAPromotionAndNeverReturnsToTheFormerPrimary`, and `PromotionTest` for a gateway that has never reached the promoted server.
