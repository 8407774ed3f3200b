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

## Asking the source first

A race starts at twice the estimate plus 0.5 s, and then runs the rival, so a statement of over 0.5 s misses the goal of twice its time plus 1 s. `PlanCheck` therefore runs `EXPLAIN`
before a search of at least 0.25 s and 20 round trips. The two planners may disagree without either being known to be right, but the errors are unequal: a needless bitmap
scan reads each page once, and a needless sequential scan reads the whole table.

| Option | Verdict |
|---|---|
| Hints on every long search, without asking | Not built. It would replace every ordered and index-only scan by a bitmap scan. |
| `enable_seqscan = off` on a mismatch | Wrong. With `GROUP BY product_id, order_id`, PostgreSQL then read all of the index on `product_id`: 511 ms, against 140 for the scan. The racing form had the same defect. |
| **Bitmap scans only** | 117 ms for that statement |

The check first ran in the statement's snapshot and with its listener. Being short, it overtakes a queue, so the statement then waited for its slot with a bound lease, which no replica can take over, and counted as running.
The check now has its own lease, and marks the statement running only after 0.25 s and four round trips, which a hedge needs.

The opposite mismatch, an index where the plan expects a scan, is left alone: the source usually knows an index that the catalog does not model. So are statements with over 128 kB of keys.

## Taking a source's join apart

Which joins a source runs is decided before the search, so the option is a second `LogicalQuery` without any, which shares the first one's estimator and keys. It is a rival in every race,
and a candidate in a review once a joining statement has three times its rows. Trying it for every large result was wrong: the simulation does not know that two range reads share a disk.

## Wrong distinct counts

At scale 1, `FEWER_VALUES` exposed switches that made queries slower. 23 queries of a month or of whole tables, one run after each change, on four cores; they take 49 s with right statistics.

| Change, cumulative | Total seconds | Source time abandoned | Over twice their time plus 1 s |
|---|---|---|---|
| None | 86 | 23% | 3 |
| Surplus groups raise their key's distinct count; a race outlives the first partition that overran | 73 | 17% | 1 |
| A switch prices the risk of one key for each row | 72 | 10% | 1 |
| A review keeps the [first decisions](switch-losses.md#keeping-started-statements) | 68 | 12% | 1 |

Each chunk of a long scan repeats its groups (2.4 million rows for 49,000 customers), so their surplus counts only if the key is in storage order. A first run's estimate still omits that repetition.

The remaining miss sends 770,000 keys where the statistics promise 1,800. The rows of that input are as expected, so nothing stops it. The gateway knows the number of distinct keys before it sends
them; holding the statement on that number, and reporting it, was not built.

## The goal at scale 1

`statistics --sources 5 --scale 1 --layout SINGLE_NODE`, with the error in all tables at once. One run each on four cores, with answers checked. The limit is twice the time with right statistics plus 1 s.

| Error | Of 76 queries, within the limit | Source time abandoned | Before the changes for distinct counts |
|---|---|---|---|
| `UNDERSTATED` | 76 | 0 | |
| `WIDER` | 76 | 6.3% | 75; 14% |
| `FEWER_VALUES` | 73 | 27% | 72, one of them over ten times; 12% |
| `MORE_VALUES` | 76 | 17% | |
| `SCAN_FAVORED` | 76 | 0.9% | |
| `INDEX_FAVORED` | 76 | 0 | |

No query took ten times as long. The goal of 2% of abandoned work holds only where the rows are right: most of the rest is statements with far too many keys, which a switch ends late.
`WIDER` also removed the histograms, and a range without one was estimated at a single row. That was fixed after this run.

## Lock waits

A sample that finds a statement waiting for a lock counts like one that finds it waiting for the path, so it starts no race. It can still start a hedge on a replica.
