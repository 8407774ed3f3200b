# Bursts of 1,000 queries

## Problem

On 15 machines, 30,000 queries an hour ran at a p99 of 0.58 s and a burst of 200 at 0.69 s. A burst of 1,000
collapsed: 976 queries failed with "no quorum" while all voters were up, and healthy nodes were declared dead.

The message pointed at the query log, which was the wrong guess. A flight recording of a coordinator showed 70% of
the CPU in reviews of running plans. Each late query searched again, which made the others later. Virtual
threads are not preempted, so the searches held every carrier, and a save waited behind them until it timed out.
The exchange's event loop was blocked for 6 s on the telemetry's lock, so heartbeats stopped.

## Changes

They were made together, and only their shares of the profile separate them.

| Change | Before | After |
|---|---|---|
| Searches take at most three quarters of the cores, and reviews a quarter; a review is skipped while a search waits | Reviews 68% of samples | 15% |
| Routes are cached for each cost model, by the power of two of the size | 40% | 6% |
| Telemetry updates are applied off the event loop | Loop blocked for 6 s | Not blocked |

Three bursts then had no failure, with medians of 2.4, 1.5 and 1.7 s and p99 of 4.4, 2.7 and 2.4 s. The benchmark's
two bursts on that build, one of them a single template, had a median of 0.43 s and a p99 of 2.3 s, and no wrong answer.

More carrier threads were not tried: 333 runnable searches on 8 cores would still share the CPU with the saves.

## Open

Forty minutes of other changes later, the same bursts had medians of 2.2 to 4.6 s, and the first after a start lost
6 to 9% to save timeouts. Moving the log's requests to platform threads was among those changes. The cause was not isolated.
