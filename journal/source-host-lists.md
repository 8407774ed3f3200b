# Choosing among a URL's hosts

**Problem.** After a failover, the source was unreachable until its `url` was edited on every node.

| Option | Outcome |
|---|---|
| libpq's way: each connection tries the hosts in order | Rejected. A silent first host costs every connection 10 s, and a former primary that returns wins again, with stale rows. |
| Ask all hosts at once, once for each session | Chosen. All connections of the session go to that host, and still verify its instance. It costs one more login for each host and session, and up to 1 s if a host is silent. |
| Also adopt a promoted server that is only under `replicas` | Rejected. A promotion for a recovery test, followed by a short outage of the primary, would switch to diverged rows without any sign. A host list says that the operator means failover. |

Of several primaries the latest timeline wins, and a node refuses another host with an earlier timeline than its last choice. That memory is the node's own: a new gateway that reaches only the former
primary reads it, as libpq would. A session also stays with a former primary that keeps its connections.

**Test.** `SourceAccessTest.followsAPromotionAndNeverReturnsToTheFormerPrimary`.
