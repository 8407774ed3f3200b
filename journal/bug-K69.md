# K69: the fault checker was lenient

**Found by** a review of the checker.

**How it showed.** It accepted a complete SQL answer with a `failed` ID, any error that had a message, a lost result after any two disk losses, and 3 s of lag beyond the limit. It never overlapped `old_disk` or `kill_all_nodes` with another fault of a node or link.

**Cause.** It followed K2, K3 and K5.

**Fix.** A complete answer needs a `succeeded` ID. An error needs a SQLSTATE of a class that faults cause. The lag has no tolerance. A result may be lost only if a second disk is lost within two minutes of the first one's return. `kill_all_nodes` overlaps network faults, and `old_disk` those faults that leave the other nodes up and connected.

Unchanged: `old_disk` beside a node that is down, and `empty_disk` beside `corrupt_log`, are outside the guarantees. The stall timeout still exceeds the longest fault, because a paused node's client waits for all of it. The checker does not decide whether a retry could have avoided a failure.

**Test.** `QueryHistoryTest.rejectsACompleteAnswerWithAFailedId` and `rejectsAnErrorThatNoFaultCauses`. CI's command passed twice, and so did one run of 24 faults with the new overlaps.
