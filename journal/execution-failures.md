# Execution: what the fault checker found

None of these returned a wrong row or lost a query. Each was fixed in the server.

| Finding | Cause | Change |
|---|---|---|
| A succeeded query's report lacked one source's snapshot | Snapshots came in progress reports. A node died after its rows had arrived and before its report did. | Snapshots travel with the last chunk of a stream, once to each node. Waiting for the reports would have put a lost packet on every query's critical path; attaching the whole lineage to each stream grows with the square of the sources. |
| 160 submissions got "no reachable server" while a gateway moved | The planner cannot tell a missing gateway from a dead source | Without a known cause, planning is repeated for 6 s and then refused with a retry hint |
| 34 of 3,107 queries failed although retries would have helped | Failures up to 36 s apart shared one 12 s budget, so the second fault of a long query found it spent | A retry that runs for 4 s ends the incident; an incident may last 20 s, and a query may have 10 |
| 5 queries ended as cancelled during a drain | Shutdown closed their spools and the coordinator published that error | Shutdown stops them unpublished, and the log hands them to another node |
| A superseded attempt ran 54 s longer at a slow source | Fencing rejected its result, but nothing told it to stop | After a pause or a membership change, a node asks the log about its attempts |
| A replica was read 5.4 s stale under a 2 s limit | Most likely the lag loop was waiting for the primary's position across a partition, and its last verdict stood | An overdue measurement counts as lag. The next 219 faults showed no such read. |
| After a full disk, one voter never restarted, and the next node failure stalled takeovers for 20 s | A failed write still closed the atomic file stream beneath the buffers, which published a truncated log snapshot. No check failed, because the other two voters kept the log; only the takeover time showed it. | The snapshot is written and synced under a temporary name, and renamed only after success |

[cluster-takeover.md](cluster-takeover.md) has the later findings, and how a takeover adopts stages.
