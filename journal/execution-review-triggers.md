# Execution: when a running plan is reviewed

## Problem
The first version rebuilt the whole progress of a query at every report and every 50 ms, and predicted it every 100 ms. Two
profiles showed the cost. In bursts of 1,000 queries on 15 machines, reviews took 29% of a coordinator's Java samples and found 280
switches in 4,768 queries: a saturated coordinator makes every query late. Under overload, reviews of queries that only waited for
a slot took half of a node's CPU. Reviews were also harmful. Under shifting conditions about 1% of queries switched for time, and
most of those lost. One had finished its last stage at 131 ms; its rows arrived at 227 ms, it switched at 204 ms and took 532 ms.

## Options, in the order tried
| Design | Commit | Outcome |
|---|---|---|
| Poll | `f5ad780` | The figures above |
| Deadlines for each stage at the coordinator, and a review at each change point of a model | `ed8922f` | A cliff run still had 229 reviews for 253 queries. A stage's slack of 50 ms is less than the 90 ms that its report travels, so every distant stage looked late. |
| Wait for the planned end if it is near | `0b194a4` | Removes the case above. It first waited up to half of the candidate's time, which is seconds for a long query; the cap is now 0.25 s, the age of a report. |
| A token bucket of 2% of the cores | `94b75a2` | Bounds the cost in a burst. Not measured apart. |
| Deadlines and row ranges at the worker | `9ad2628` | The worker's clock has no report delay. A row violation is reported at the batch that causes it, not at the next 200 ms report. |
| No review for time in a plan's first 0.3 s | `75b6126` | See below |

**A plan competed with itself.** A 10 s scan moved to the other copy after 0.17 s, with both idle. Its remainder was predicted at
12.0 s against 6.2 s there. Its five chunks were in the server's reported backlog and still in the coordinator's reservations, and
the simulation removed them once. Reservations expire a round trip plus 60 ms after dispatch. Releasing them at the review would
weaken the protection against herding, so the review waits instead. No link or load change is detected in under 0.3 s anyway.

## Work that nothing needs
A SQL stage already ended when a required input was empty, but a Java hash join waited for its build side, and the producers of a
finished consumer ran until the query ended. Discarding such a producer would discard its descendants, which is what keeps two runs
of one stage apart. It is therefore cancelled but stays live. If a later plan needs it, it is discarded then, with its descendants.
Keeping them would be unsafe: the consumer's report can overtake the producer's, so the coordinator cannot know that no row was used.

## The triggers in 0.2.0

| Trigger | Checked by | Condition |
|---|---|---|
| Output rows | The worker, at each batch | A stage passes 3 times its estimate, or finishes below a third, by at least 1,000 rows. A stage that has passed its range is checked again when it ends. |
| Input rows | The worker, before a statement starts | The keys exceed 9 times their estimate plus 4,000. The statement waits up to 1 s for the coordinator's decision. |
| Stage time | The worker, on a timer | A stage is unfinished 30%, and at least 50 ms, after its predicted end |
| Query time | The coordinator, every 50 ms | The same for the last row |
| Model change | The coordinator | Any link or server has had a change point, whether or not the query has felt it |
| Interval | The coordinator | Once a second, so that a long query notices gradual changes |

A row trigger searches for a better plan at once. The others first predict the rest of the running plan, and search if its end has
slipped by 30% of the time that was left, or if a model has changed and more than 0.5 s is left. They are ignored in a plan's
first 0.3 s. Reviews use at most 2% of a node's cores, and yield to the planning of new queries.
