# K69: the fault checker was lenient

**Found by** a review of the checker.

**How it showed.** It accepted a complete SQL answer with a `failed` ID, any error that had a message, a lost result after any two disk losses, and 3 s of lag beyond the limit. It never overlapped `old_disk` or `kill_all_nodes` with another fault of a node or link, nor `empty_disk` with `corrupt_log`. Long faults lengthened the stall timeout of every query.

**Cause.** It followed K2, K3 and K5.

**Fix.** A complete answer needs a `succeeded` ID. An error needs a SQLSTATE of a class that faults cause. The lag has no tolerance. A result may be lost only if a second disk is lost within two minutes of the first one's return.

All those faults overlap, and a node restarts when its last fault ends. A loss is a violation even where bug-K2.md shows it to be unavoidable. The stall timeout is 90 s, unless a source, the quorum or a SQL client's node had a fault in the last 30 s; any two overlapping faults of nodes or links count as one of the quorum.

Unchanged: two disks are never lost at once, since that needs the operator. The checker does not decide whether a retry could have avoided a failure.

**Test.** `QueryHistoryTest.rejectsACompleteAnswerWithAFailedId` and `rejectsAnErrorThatNoFaultCauses`; `FaultTimelineTest`. These runs, with `--rate 4`, had no violation:

| Options | Cores | Acknowledged queries |
|---|---|---|
| Those of CI | 2 | 243 |
| `--seed 2 --count 20 --kind old_disk,kill_all_nodes,empty_disk,corrupt_log,pause_node` | 4 | 716 |
| `--seed 3 --count 27 --kind old_disk,kill_all_nodes,isolate_node,stop_node,failed_writes,pause_private_postgres,kill_node,old_disk,kill_all_nodes` | 4 | 1,058 |

Not run: faults over 8 s, and the new overlaps with `hung_disk`, `full_disk` and `clock_skew`.
