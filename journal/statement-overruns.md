# Racing the form of a statement that overruns

## Problem

On 60 sources of 20 GB, a statement estimated at 2.8 s ran for 228 s, and nothing replaced it. The replanner could not:

- A running, undivided statement corrected no estimate, and `Comparison` charged every candidate with the same reads twice the overrun.
- A divided one corrected the cost of its tables' rows, so all plans became equally slow.
- The cheap alternatives were not plans at all: the same text undivided, or under other planner settings.

## Design

`Overrun` is a statement that has taken twice its estimate under the current load and path, plus 0.5 s. A scan is judged by its finished chunks. The estimate
follows the observed keys, but not the scan's own times. `FormRacer` then starts the cheapest rival beside it:

| Rival | Pays if |
|---|---|
| Undivided | Each chunk repeats a read or a hash table |
| Without sequential scans | The source scans where the plan priced a search |
| With scans and hash joins | A search or nested loop visits far more rows than expected |
| Without plan hints | Our hints are wrong |
| Another plan | One changed decision gives the source other keys, ranges or reads; options that were never costed count too |

An undivided statement shows no progress, so the rule is that of ski rental: a rival starts once the overrun has cost about two thirds of the rival's time. Against a scan
with finished chunks, it must save half of the rest. A rival that overruns too loses after a quarter of the late statement's projected time. A query has at most four races.

A race uses the open snapshot if the source has several statements, and else a new one. Either way each plan reads one snapshot, and the result comes from one plan.

The outcome is one more quantity of the work model, by statement shape and form, so nodes share it. Like every pessimistic value it expires after five minutes.
A later query takes the winning form at once, or is offered the plans without the statement.

Lost races have their own budget, 1% of source time with a balance of 10 s, so that they never prevent a hedge on a replica. Without balance, a rival still starts if it
needs at most a tenth of the late statement's time.

## Measurements

A join of 1.5 million customers with 2.5 million of 16 million orders at one source, with the divider's defect in place (87b3a7ec reverted). One run each, on four shared cores:

| Seconds | First query | Two later ones, with other dates |
|---|---|---|
| Without races | Over 40 | 40, and over 40 |
| With races | 3.3; the rival started at 2.1 and took 1.2 | 1.3 and 1.5 |

A million shipments of 16 million, read by the overlapping key ranges of 16 sources, with the merging of ranges turned off. One run each, on a machine with a load of over 100:

| Seconds | First query | Later ones |
|---|---|---|
| Without races | 12.7 | 7.3 |
| With races | 12.8; the search without sequential scans started at 9.9 and took 2.4 | 4.7, in a race for another plan's statement; then 1.7 |

The first query gains nothing: the statement took only three times its estimate, and the race starts at two. A race pays when the error is large.
That run also lost a race against statements that the machine had starved, so a node whose threads wait for a core now starts none in a query's first 5 s.

`statistics --sources 5 --scale 0.3 --layout SINGLE_NODE` has errors of widths, distinct values and the source's page costs now, and counts the queries within twice their time plus 1 s.

| Error in all tables, one run each | Of 76 queries, within the limit | Source time abandoned |
|---|---|---|
| `UNDERSTATED` | 76 | 1.4% |
| `WIDER` | 74 | 4.9% |
| `FEWER_VALUES` | 74 | 11% |
| `MORE_VALUES` | 76 | Not recorded |
| `SCAN_FAVORED` | 75 | 0 |
| `INDEX_FAVORED` | 76 | 0 |

No query beyond the limit took ten times as long. At this scale no race started in the five runs whose counters were read, so they test the estimates and the ordinary switches.

## Wrong guesses

- A scan's surplus of rows was first taken to explain its time in proportion. Each chunk of a partial aggregate returns every group, so 300 chunks explained any time, and no race started.
- Applying the remembered factor in `StageWork` would not reach the decisions: a reduction is chosen before an aggregate is fused into its statement and changes the shape.

## Not built

- A join that the locality rewrite has pushed to one source is not a decision, so no rival takes it apart. Only its settings change.
- The source is not asked for its plan first. That would save at most the wait of twice the estimate plus 0.5 s, and a rival that the source's plan already matches. It costs a round trip
  and a second copy of the keys, and when the two planners disagree it does not tell which is right.
