# Deciding on a burst as it arrives

## Problem

In a burst of 1,000 tiles with their own constants, a refusal took 7 to 12 s at the p99. The goal is 0.5 s. Six bursts, with timestamps at each step, showed where it waited:

| Refusal | Its time | Cause |
|---|---|---|
| "waited 10000 ms for planning" | 11.1 s, for 290 of 389 | The coordinator assumed 16 queries a second for each core and managed 8. Its measurement came from queries that had left the queue, so it was too late for a burst of one second. |
| "server is overloaded" | 2 to 8 s | The check followed the query's own plan, which waited in the planning queue. The early check skipped servers, shapes whose constants choose partitions, and shapes with under four plans. |
| After the first measurement of a new shape | 5 s or more (bugs/bug-overload-30.md) | A deferred query had no charge, and was judged again as a new one. |
| Any | Up to 1.1 s more | A permit for analysis went to a virtual thread, and was idle until that had passed the run queue. |

One plan costs about 6 ms of CPU, so planning 1,000 within 0.5 s takes 12 idle cores. The decision cannot wait for the query's own plan.

## Design

| Change | Detail | Seen alone |
|---|---|---|
| A shape's first plan admits the rest | They wait for it, for at most 2 s. A refusal still needs four plans, which are made one after another. | With the next three: 2 to 8 s became 0.15 to 3.6 s |
| Plans are grouped by the partitions that the constants match | `PartitionSelection` compares texts. A plan that contradicts its guess stands in for no other. | |
| Queries that await planning count at servers, and in the reports to other coordinators | A statement that a gateway merges counts a fifth. | |
| An admitted query stays admitted | After 0.2 s it is refused only beyond three times `max_queue_ms`, or if all recent plans of its shape have three times the expected work. | |
| The coordinator measures the interval between departures from analysis and planning | It does so while 16 queries wait, and one interval counts at most 0.25 s. | With the rows above, on six contended cores: 11.5 s became 0.10 s, at 49 and 53 answers a second |
| That rate may be twice the assumed one | | One node of two cores, bursts of 600, 600 and 1,000 lookups: 348, 364, 348 answered became 560, 437, 384. Refusals took 0.03 s in both. |
| The granting thread starts an analysis | So does it a plan that may end in a refusal. Admitted queries have a planning queue of their own, and keep the slower hand-over as backpressure. | Median time of analysis in three bursts, not the same ones: 0.16 to 0.83 s before, 0.12 to 0.38 s after |

## Results

The method and the table are in [the benchmarks](../docs/benchmarks.md#bursts-of-one-report). Of 15 bursts of 1,000, 0.4.0 refused 3,805 queries in 11, with a p99 of 0.95 to 8.3 s. `c3cfffc2` refused 971 in 7, with 0.15 to 3.6 s.
**Two of those seven meet the goal.** The median refusal took 0.09 to 0.59 s, against 0.55 to 6.3 s.

**The cost is a longer queue.** What the arrival admits is no longer shed later, so the p99 of accepted month reports was 11 to 26 s instead of 11 to 18 s.
Median goodput was 96, 110, 125, 85 and 178% of 0.4.0's in the five kinds of burst. Runs of one build differ by up to 2.6 times; in the worst, the nodes used twice the CPU for each query, for a cause that was not found.
A lasting overload of one source at ten times its capacity had 4.5, 4.1, 4.6 answers a second before and 4.5, 4.2, 4.8 after, and no late query.

## What failed

| Attempt | Result |
|---|---|
| Late refusals beyond twice `max_queue_ms` | 110 refusals after 7 s, in a burst whose accepted queries ended within 20 s. A busy server's slowdown is misjudged by a factor of two or more. |
| Comparing the measured work with the plan that admitted the query | That is the smallest of four near the limit, so single queries were refused after 13 s. It is now the largest. |
| Waiting 0.5 s for the first plan | On starved cores, 20 queries then made their own plans, and were refused after 4 s. |
| Starting every plan from the granting thread, with a pause goal of 50 ms for the collector | No difference in six bursts. |

## What stands in the way

- **Work that is unknown on arrival.** If a first measurement shows three times the estimated work, the waiting queries are refused late or run late. One burst still had 244 refusals of up to 3.7 s; which of the two late rules refused them was not recorded.
  Charging an upper quantile would refuse first bursts of 200 that fit.
- **The run queue.** A refusal by a resource passes it at least twice, and virtual threads have no priority. With the nodes' cores 90% busy, analysis took up to 0.6 s and the decision up to 0.8 s, and platform threads waited up to 1.5 s for the monitor of the permits.
  A refusal before analysis passes it once, and took 0.03 to 0.6 s over SQL. Over HTTP, on new connections, it took 0.2 to 0.9 s, and up to 2.2 s beside month reports.
- **Many shapes.** A burst with hundreds of shapes, or with ranges on the partition column, is still judged by each query's own plan.

## The burst of 200

Its p99 slowdown did not change beyond the noise, and nothing was built for it. No queue of admission bounds it; the CPU does.

| Burst | On one PostgreSQL | CPU of nodes; of their compilers; of sources, s | Cores busy: nodes; sources | Bound at that CPU | Measured |
|---|---|---|---|---|---|
| `freight`, the first after a start | 1 s of CPU | 14; 4; 5 | 88%; 77% | 3.0 | 4.7 to 5.2 |
| The same, after 3,400 queries | 1 s | 9; 2; 4 | 79%; 71% | 1.2 | 2.3 to 3.0 |
| `logistics`, a day's join | 2.6 s | 29; 8; 12 | 86%; 77% | 8.9 | 10.7 to 12.1 |

The hardware's limit is the round trips, a slowdown of about 1.2, because one PostgreSQL's work fits the second of arrivals. The bound is the nodes' CPU over their 8 or 9 cores, less that second.
The last queries were last because they arrived last, and waited for cores. A coordinator's profile is flat:

| Part | Share of the coordinator's samples |
|---|---|
| Compilers | 20 to 25% |
| Planning; no method has 1% of its own | 16 to 18% |
| The collector | 8 to 18% |
| Thread scheduling | 8% |
| Coordination, the log, messages, statements and operators | 2 to 7% each |
| Reviews | Up to 3%, and about 10% for months |
| Admission and analysis | 2 to 4% |

Planning for free would thus gain a sixth. The collector cannot meet its pause goal of 20 ms, so it shrinks the young generation to 60 MB and pauses for 30 ms three times a second. A larger minimum was not tried.

## Lasting overloads after the change

`crosswind-testbed overload --multiple 2,10` ran once on `dcbec6e1`, with one core for each node. All eight overloads of a source, a link, the nodes' CPU and the heap passed: of 1,131 accepted queries none was late, and the longest took 18 s.
A refusal's p99 was 0.07 to 0.49 s. Goodput was 98 to 157% of the measured capacity, except for 77% at twice a link's capacity, where the nodes' cores were the limit too.
