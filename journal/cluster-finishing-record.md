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

**These are weak.** Sources and nodes had 3 cores of a shared machine with a load average of about 100, and each version ran once.

```sh
bin/crosswind-testbed benchmark --sources 5 --scale 0.02 --congestion-control bbr --scenario serial --serial-count 15 \
  --template lookup.inner_join --warmup-s 5 --seed 41 \
  --engine regional:home=../old:name=before,regional:name=after,near_quorum:home=../old:name=near
```

| 15 serial lookups, all answers right | p50 ms | Slowest ms | Median estimate error |
|---|---|---|---|
| Before | 476 | 640 | 7.5% |
| With the mark | 416 | 742 | 9.5% |
| Before, with two voters in the clients' region (`near_quorum`) | The run was stopped during its start | | |

A commit between two voters of one region took 12 ms in the earlier analysis, so `near_quorum` should keep that much of the 78 ms. A
prototype that only skipped the wait took the median of the shifting trace from 433 to 350 ms. A shifting trace at 9,000 queries an hour
saturated the 3 cores (p50 3.4 s before the change), and was abandoned.

`faults --kind kill_node,pause_node,stop_node --count 6 --overlap 2 --rate 5 --seed 1` had no violation in 869 acknowledged queries. Two were
`unknown` and seven `failed` with their coordinator. An earlier run at `--rate 12`, beside a test suite on the same cores, was stopped after
five HTTP queries had no final state within 90 s. The one inspected was retried for lack of CPU, and succeeded after 120 s.
