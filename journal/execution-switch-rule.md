# One rule for switching

## Problem

`Replanner` had 12 constants and 14 mutable fields: a margin, a margin for each switch, a limit of switches, two dwell times, two
deferrals and a confirmation. `Hedge` decided by five more, and workers kept a deadline for each stage. [The earlier
entries](execution-plan-switches.md) show why each was added. Most compensated for estimates that a candidate did not share with the
running plan, which [the new estimator](cost-quantities.md) removes.

## The rule

`Comparison` switches if the gain exceeds the cost of switching plus its uncertainty.

| Part | Value | Replaces |
|---|---|---|
| Gain | The smaller of the gains in time and in the objective | Two separate tests |
| Cost | 15% of the most work that is abandoned at one server | The dwell after a switch |
| Uncertainty | 50 ms, 15% of the remainder for each plan so far, half of the candidate's extra spread, and twice the overrun of a running statement that the candidate repeats | The minimum gain, the limit of 6 switches, the deferral near the planned end |

If a move to another server does not also repay all abandoned work, it races instead. A race then costs what the switch would have
abandoned anyway, plus the little that a slow server does meanwhile, and it is right whether or not the load lasts. The same comparison ends it.

## Deleted

| Mechanism | Why |
|---|---|
| Stage deadlines at the workers, with their timer and report flag | The coordinator predicts the plan after each tenth of its remaining time, which finds the same stages. |
| The deferral near the planned end, and the dwell after a switch | No plan with under 0.3 s left is searched. |
| Separate hedges for load, for a late statement and for a blocked path | One test of elapsed time against all three models, and the comparison |
| The correction of rows inside `SourcePlanner` | The estimator does it for every fragment. |

None of these was timed alone. The suite was run before and after the whole change; see below.

## What failed

- **Deleting the confirmation.** A join of 20 GB sources switched at 50 s on one prediction of 225 s against 80 s, and sent everything
  again (88 s against 79). A switch that only time suggests must now still win after 5% of the work that it abandons.
- **Believing the first chunk.** A chunk of 0.1% of a 20 GB table is mostly start-up. Its time was taken for the whole scan's, and after 0.6 s
  the query moved to grouping 98 million rows by a unique key at the source: 135 s against 80. The estimate now weighs as much as 1% of the table, and such a
  grouping is never costed. The cause was inferred from the report, not reproduced.
- **A plan competed with itself.** Until its first report, a scan was in its server's list and in the plan. The remainder doubled (2.7 s for 1.3), and idle queries moved at 0.3 s. The simulation now removes the query's own scans.
- **A switch raced with a snapshot's release.** It added a stage at a source whose last stage was just ending, the retry discarded
  everything, and planned the same again: 8 switches and 1.6 s against 0.3. A source that ends within a round trip now counts as closed.
- **Hedging unknown work.** A first run with a costly function was 200 times late after 62 s, and its hedge ran for 58 s, which also emptied the budget for later races. A statement is hedged only if
  refuting the hedge costs at most 10 s beyond twice its estimate. Each function call now also counts in the prior, so such a scan runs in chunks.
- **Ending a race on the reverse comparison.** One noisy probe dropped a winning copy after 0.3 s. A hedge now loses only if it is behind the original's 90th percentile.
- **A recovered server was noticed after 1.5 to 2.5 s**, because gap probes had spent their budget. When the busy sessions that explained a load are gone, the load now counts as ended.

- **A hedge won after 24 ms.** Once it ran, the late statement's overrun was left out of the comparison, so the original looked unstarted and the copy no worse.
  The underestimated query of the 2-minute suite took 70 s. With the overrun counted during the race too, it took 25 s (one run each).

## Results

Regional layout, one replica (none in the link cases), one run of each case on a machine at load 50 to 150. Seconds of the adaptive run / the oracle,
for an event at 15% and at 60% of the query. No chunk was repeated.

| Case | At 15% | At 60% |
|---|---|---|
| Source 4x slower | 144 / 162 | 227 / 221 |
| Source 12x slower | 147 / 154 | 224 / 216 |
| Source slow briefly | 152 / 133 | 134 / 133 |
| Source recovers | 153 / 134 | 210 / 197 |
| Link drops to 2% | 32 / 45 | 23 / 66 |
| Link outage | 31 / 44 | 26 / 65 |
| Link loses 2% | 22 / 29 | 21 / 46 |

The link cases were sized for 2 minutes, but took 21 to 47 s undisturbed, depending on the load of the nodes' cores, so their oracle is too slow to prove much.
Wrong row counts at that size: underestimated 24.9 / 33.5, overestimated 0.22 / 0.22, few keys 2.1 / 2.7, empty 0.10 / 0.12, hot key 15.2 / 12.8.

Short queries, on the build before the hedge's fix, with three suites sharing four cores for their nodes:

| Length | Regional | Central | Without a replica |
|---|---|---|---|
| 1 s | 16 of 21 | 12 of 19 | 6 of 8 |
| 10 s | 17 of 21 | 7 of 8 | Not run |

The new rule therefore gains nothing that this suite shows at 1 s, and the underestimated query is slower: 2.65 / 1.10, against 1.37 / 1.38 before,
on another machine. Its switch to a chunked scan with 40,000 keys is described in [the estimator's entry](cost-quantities.md). Some events at 60% came after the query's end.
Two central cases have no oracle: once a primary has been unreachable for 10 s, its replica's lag is unproven, and the query fails with 08001.

Before the change, 16 of 21 cases of 1 s were within the limit. The suite then also printed a verdict against a plan that knows of the event before it
happens (13 of 21). No planner can have that, so the verdict is gone and the time remains as `KNOWN`.

## Open

On idle links of 2 Mbit/s, eight readings in the first seconds after a start ranged from 0.6 to 93 Mbit/s, and round trips from 43 to 459 ms.
`SwitchKindsTest` once saw a first plan that scanned instead of sending one key, probably for that reason, and now waits for the round trips to settle.
The bandwidth's swings are unexplained.

On starved cores, `scanBecomesLookupWhenKeysAreFew` once kept its scan for 23 s although its keys were 60 instead of 615,000. Fifteen more runs, six of
them on 2 cores with each comparison printed, all switched. The cause is unknown; a review that never ran and a wrong comparison both fit the report.

## Not built

Continuing a scan's remaining pages under another statement, such as one with a key filter that arrived late. The gateway would have to
add the finished ranges' rows to a stage of another ID, and partial groups for keys outside the filter could reach an expression that fails on them.
Such a switch is allowed in a scan's first 5%, and to index lookups at any time.
