# Forced spills, and stages that restart

## Problem
The differential tests and the fault checker use tables of a few thousand rows, so no operator ever spilled in them. A stage whose state
could not spill restarted in the private PostgreSQL only before its first row, and failed with 53200 afterwards.

## Forcing spills
| Option | Verdict |
|---|---|
| A tiny `memory_mb` | Not built. Each operator gets 1 MB regardless. With none, every join goes through three levels of 64 spill files. |
| A new session setting | Not built. Planner options are stored in the query log, whose format would change. |
| **A choice of random plans** | Chosen. Half of them give their Java stages a seed, as they already force page ranges. |

The seed refuses three in four of a stage's first 24 requests for memory, lowers the sizes at which operators divide their work by a factor
of 64 to 4,096, and may put all spools on disk or refuse all state that cannot spill. The bound on refusals reaches the third level of
partitions in a few of them, instead of in all 262,144.

## Restarts
| Option | Verdict |
|---|---|
| Make window partitions, percentiles and text ranks spill | Not built. Each needs a second algorithm, which PostgreSQL already has. |
| Retry the query without Java operators | Not built. Rows may have reached the client. |
| **Withhold the stage's rows while such an operator can still fail** | Chosen. |

Those operators read all their input first, so little overlap is lost. A partitioned window releases the rows as soon as it has reserved
memory for its largest partition.

## Results
| Test | Result |
|---|---|
| Differential, generated queries, six schemas | 9,889 executions, 991 of them under the chosen plan and the others random; no wrong answer. One timed out in a nested loop of the private PostgreSQL that its random join order created. |
| Fault checker with random plans, 42 faults | 3,116 acknowledged queries; [one wrong answer](execution-ranges-and-hot-keys.md#windows), in a new plan that had restarted in PostgreSQL |
| The same after the fix, 54 faults | 1,987 acknowledged queries; no violation |
| 160 random windows, under 6 random plans each | No difference from the plan without rewrites |

The spill paths themselves had no fault.
