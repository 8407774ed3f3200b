# The final commit of a SQL query

## Problem

Since [K5](bugs/bug-K5.md), a SQL client's answer ended only after the log had committed `succeeded`. On the critical path of 632
regional queries that commit was 78 ms at the median and 100 ms at p90, of a median latency of 433 ms. Before it, the coordinator waited for
the workers' last reports: 86 ms at p99, and 194 ms in the healthcare schema.

The wait cannot simply go. Survivors hold the same messages whether the coordinator crashed just after CommandComplete or just before the
last row, so they can record neither `failed` nor `succeeded`.

## Options

| Design | Verdict |
|---|---|
| Two of three voters in the clients' region | Sound, and needs no code. Losing that region loses the quorum, and clients elsewhere gain nothing. Measured below. |
| A `finishing` mark that overlaps execution; recovery writes `unknown` | Chosen. It adds a final state. |
| That mark; recovery presumes `succeeded` | Unsound: a query that never finished succeeds. |
| That mark; recovery runs the query again | Unsound: the second run can fail. |
| A local file, or a message without acknowledgement | What 0.2.0 did. It only narrows the window. |

## Design

- The mark goes from absent to set to revoked, and never back, so a delayed or repeated command is harmless.
- It is set from 1 s before the estimated end, which for most queries is in the save and costs no entry. A lead of 200 ms was the first
  plan, but estimates err by about 10%, so many longer queries would end before their mark. That was argued, not measured.
- An answer ends once the mark or `succeeded` is committed.
- The leader's claim of a marked query makes it `unknown` (40003) in the same entry. Whichever of that claim and the coordinator's
  outcome is first in the log is final. A mark after a claim is rejected, and the answer then fails.
- Another node's cancellation of a marked query is rejected. The first plan made it `unknown`, but a coordinator that is only slow to
  answer has not failed.
- To keep `unknown` rare, the coordinator revokes the mark 2 s after the estimated end, when it drains, and when the voters that it
  needs drain. Without the first rule, a blocked lookup or an idle cursor stays marked for an hour. Without the last, stopping the nodes
  one by one under load leaves the last node's answers uncommitted.
- A report or listing shows a marked query as running only if its coordinator confirms that. Otherwise the read waits for the outcome,
  and is refused after 10 s.
- The outcome waits at most 5 ms for the workers' last reports. Later ones are appended in a further entry, and until then readers fetch
  them from the coordinator. With no wait at all, a report that is a millisecond late would cost an entry.

What remains: a coordinator that has completed an answer, has had no quorum since, and then stops, leaves `unknown` even after SIGTERM.

## Measurements

Logistics at scale 0.5, 5 sources, 12,000 queries an hour for 50 s, shifting conditions, BBR. `f9231743` and the mark alone on top of it ran alternately on seeds 41, 42 and 43, on an
otherwise idle machine with 32 cores. The two layouts ran side by side, each with 5 cores for sources and 10 for nodes. Each cell has 482 queries, and every answer was right.

```sh
bin/crosswind-testbed benchmark --sources 5 --scale 0.5 --congestion-control bbr --rate 12000 --duration-s 50 --warmup-s 20 --seed 41 \
  --engine regional:home=../old:name=before,regional:name=after,near_quorum:home=../old:name=near
```

| | p50 ms | p99 slowdown | Median estimate error, % | Node CPU s |
|---|---|---|---|---|
| Before | 424, 424, 429 | 3.9, 3.9, 3.3 | 4.2, 3.6, 3.9 | 57, 47, 37 |
| Two voters in the clients' region (`near_quorum`) | 370, 380, 370 | 3.8, 3.7, 3.1 | 6.4, 6.2, 5.1 | 68, 61, 48 |
| **The mark** | 346, 352, 361 | 3.7, 4.1, 3.0 | 3.0, 3.5, 2.9 | 54, 48, 40 |
| Both | 351, 355, 361 | 3.0, 3.7, 3.0 | 2.8, 2.8, 2.9 | 64, 54, 49 |

The mark gains 68 to 78 ms at the median, and the near quorum 44 to 59 ms; it adds nothing to the mark. Neither moves the tail beyond the noise, since the tail is dependent round trips.
A first attempt, 15 serial lookups on 3 cores at a load average of 100, gave 476 and 416 ms.

A commit between two voters of one region took 12 ms in the earlier analysis, so `near_quorum` should keep that much of the 78 ms. A
prototype that only skipped the wait took the median of the shifting trace from 433 to 350 ms. A shifting trace at 9,000 queries an hour
saturated the 3 cores (p50 3.4 s before the change), and was abandoned.

`faults --kind kill_node,pause_node,stop_node --count 6 --overlap 2 --rate 5 --seed 1` had no violation in 869 acknowledged queries. Two were
`unknown` and seven `failed` with their coordinator. An earlier run at `--rate 12`, beside a test suite on the same cores, was stopped after
five HTTP queries had no final state within 90 s. The one inspected was retried for lack of CPU, and succeeded after 120 s.
