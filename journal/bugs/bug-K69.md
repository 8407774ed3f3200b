# K69: the fault checker was lenient

**Found by** a review of the checker.

**How it showed.** It accepted a complete SQL answer with a `failed` ID, any error that had a message, a lost result after any two disk losses, and 3 s of lag beyond the limit. It never overlapped `old_disk` or `kill_all_nodes` with another fault of a node or link, nor `empty_disk` with `corrupt_log`. Long faults lengthened the stall timeout of every query.

**Cause.** It followed K2, K3 and K5.

**Fix.** A complete answer needs a `succeeded` ID. An error needs a SQLSTATE of a class that faults cause. The lag has no tolerance. A result may be lost only if a second disk is lost within two minutes of the first one's return.

All those faults overlap, and a node restarts when its last fault ends. A loss is a violation even where bug-K2.md shows it to be unavoidable. The stall timeout is 90 s, unless a source, the quorum or a SQL client's node had a fault in the last 30 s; any two overlapping faults of nodes or links count as one of the quorum. Even then, the limit is 30 s more than the longest fault, if that exceeds 90 s.

Unchanged: two disks are never lost at once, since that needs the operator. The checker does not decide whether a retry could have avoided a failure.

**Test.** `QueryHistoryTest.rejectsACompleteAnswerWithAFailedId` and `rejectsAnErrorThatNoFaultCauses`; `FaultTimelineTest`. These runs, with `--rate 4`, had no violation:

| Options | Cores | Acknowledged queries |
|---|---|---|
| Those of CI | 2 | 243 |
| `--seed 2 --count 20 --kind old_disk,kill_all_nodes,empty_disk,corrupt_log,pause_node` | 4 | 716 |
| `--seed 3 --count 27 --kind old_disk,kill_all_nodes,isolate_node,stop_node,failed_writes,pause_private_postgres,kill_node,old_disk,kill_all_nodes` | 4 | 1,058 |

Later runs had four cores, the first two rows shared with other work. CI's options passed three more times. No run lost a query or a result, or had a wrong answer.

| Options | Acknowledged | Outcome |
|---|---|---|
| `--seed 11 --count 24 --rate 4 --kind old_disk,kill_all_nodes,hung_disk,full_disk,clock_skew,corrupt_log` | 809 | 6 stalls |
| `--seed 12 --count 26 --rate 4` | 861 | No violation |
| `--seed 15 --count 20 --rate 4 --overlap 2 --min-hold-ms 3000 --kind drop_incoming,drop_outgoing,old_disk,kill_node,cut_gateway` | 904 | No violation |
| `--seed 13 --count 12 --rate 3 --min-hold-ms 10000 --max-hold-ms 40000 --kind pause_node,kill_all_nodes,empty_disk,corrupt_log,isolate_node,drop_incoming` | 414 | No violation, but 20 HTTP queries failed with healthy sources |
| The same, with bug-history-44.md, bug-fenced-gateway.md and the first fix of bug-isolated-gateway.md | 432 | 1 such failure, 2 stalls |
| The same, with the second fix | 415 | No such failure, 1 stall |

**Open.** The stalls are violations, and the limit was not raised for them. Each query spanned two or three outages of the quorum with only seconds between them. The four that were traced succeeded at their coordinators. Queries that used to fail in such an outage now wait, so they can reach the limit.

`QuorumLossTest.queryFinishesBetweenRepeatedOutagesOfTheQuorum` leaves 2 s between outages of 30 s, and is marked as intermittent. In its first run the query missed one gap and finished in the second.

Seed 13 was traced again, with 14 stalls. One query was confined to a replica (bug-operations-lead-excluded-primary.md); with that fix, 13 stalls remained. Most were accepted seconds before all nodes were killed. In their 90 s, the restarted nodes had a leader for 3.6 s, of which cold processes spent 3 s before they resumed a query. Seed 11 also stalled again, before that fix.

bug-repeated-quorum-outages.md has a later trace and a partial fix. With it, on four cores, seed 11 still had 10 stalls in 951 acknowledged queries, and seed 12 no violation in 1,124.

**Lead, not reproduced.** In one run of an independent test, a node answered no submission for about 20 s after its restart. It was not examined.
