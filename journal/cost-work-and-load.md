# Telling work from load

A slow stage means either more work than expected or a busier server. If the two are confused, the
planner remembers a busy minute as an expensive query.

## The probe

PostgreSQL 15 pinned to one core, on a shared machine; geometric mean and deviation of the logarithm
over 16 gap probes.

| Busy clients (true slowdown) | 6 ms of CPU | 12 ms | 22 ms |
|---|---|---|---|
| 1 (2) | 1.80 ± 0.21 | 2.03 ± 0.11 | 1.99 ± 0.04 |
| 3 (4) | 2.77 ± 0.32 | 4.40 ± 0.24 | 4.05 ± 0.07 |
| 7 (8) | 5.55 ± 0.13 | 7.32 ± 0.06 | 7.74 ± 0.09 |

6 ms reads 30% low, because the first time slice is free. 12 ms is the shortest that is unbiased.
Estimating from whole run-and-wait cycles, to remove that first slice, was a wrong guess: it gave
2.87 instead of 2.77 at 6 ms, where there is only one gap, and read high at 12 ms (4.83).

Within 1% of a core, 12 ms allows one probe in about 2 s, which is too slow by itself. So the gap
probe runs every 4 s, and the rest of the budget is spent when a count of busy sessions (twice a
second) changes, or when a stage is overdue or surprising.

## Our own stages and the core count

A read-only role cannot ask for the core count, but each probe bounds it: next to n of our stages,
cores >= (n + 1) / slowdown. The estimate is the upper quartile of the recent bounds. It starts at 1,
which errs toward less parallelism, and the slot limit stays above it so that it can grow.

## Estimators compared

The deterministic simulator, one hour of shifting conditions, 2,927 queries, 20 servers of 1 to 4
cores. Each row changes one thing. The ratio is the larger of estimate and actual time over the smaller.

| Variant | Ratio p50 | p95 | p99 |
|---|---|---|---|
| As built | 1.073 | 1.38 | 2.17 |
| Kalman filter without step detection | 1.080 | 1.40 | 2.31 |
| The last sample instead of a filter | 1.080 | 1.40 | 2.37 |
| No count of busy sessions | 1.072 | 1.39 | 2.32 |
| No bias for each plan shape | 1.077 | 1.38 | 2.20 |
| No work learning | 1.140 | 1.78 | 2.89 |
| No load probes, only stage residuals | 1.199 | 2.33 | 5.75 |
| Idle servers and links as first measured | 1.352 | 3.75 | 9.20 |
| Work learned as raw seconds, then multiplied by the slowdown | 1.379 | 4.16 | 6.77 |

The separation is what matters, and the choice of filter hardly does. That was a surprise: most of
the code that was expected to be decisive, the CUSUM, is worth a tenth at p99. It stays because its
change points are what triggers replanning. The simulator's servers obey the same processor-sharing
law as the model, so it tests the estimators and not that law; docs/cost-model.md has the real cluster.

## The model diverged

Differential tests were refused with a predicted wait of 10^48 ms. The residual filter, which covers
slowdown that probes miss, had no bounds. A cross join estimated at 10^30 s that ran in a millisecond
drove the server's factor to almost zero, and every later stage's time was divided by that factor
before it was learned. Now the residual is clamped to 1 to 16, the server's speed to a factor of 3,
and a stage whose own work is uncertain teaches nothing about load.

## Priors

Second-fastest of seven runs on 500,000 rows (7,143 pages), in ns per row: scan with one integer
condition 50, numeric `sum` 90 more, hash join probe about 130 and build about 300, a new group
about 550, integer sort 140 and numeric sort 560, output 170 for one column and 690 for nine, an
array parameter's element 180; one primary-key lookup 4 µs. `WorkFormulas` rounds these.

## I/O-bound servers

The first model multiplied a stage's whole time by the CPU contention, and took stages in I/O wait
for runnable processes. So CPU load inflated I/O-bound stages, and a fast probe beside four waiting
stages "proved" five cores. A read-only role can neither probe the disk nor read its queue.

| Option | Outcome |
|---|---|
| A probe that reads pages | Rejected on paper: it cannot tell a cached page from a fast disk, and evicts the source's own pages. |
| The residual of finished stages alone | The first version. It needs a stage to notice a step or a recovery, and cannot say what a second stage would cost. |
| Wait events, and a regression on our own stages and on busy sessions that use no core | Chosen. The gateway already samples each statement's wait event, and the census already counts sessions. |

Reads from the operating system's cache also show as I/O wait, so the first 30% of a stage's wait counts as CPU.

A query can slow itself: its later chunks leave the cache, the load model rises, and the work model
never learns, because the slowdown is divided out and has faded before the next run. Slowdown that
appears after a stage's dispatch without a change of the census is therefore learned as work.

## Work that changes

On an I/O-bound server, a scan took 150 to 250 ms of idle time while concurrent queries shared its
pages, and 430 ms alone. Two minutes after the concurrency had ended the estimate was still 25 to 40%
low, and a steady run had a median error of 30%, against 9% for a running median. Three runs of the
metering workload were replayed; the figures are the median absolute log error of a stage's idle time.

| Estimator | Cached | Partly cached | I/O-bound |
|---|---|---|---|
| Window of 24 samples, outliers clipped | 0.188 | 0.297 | 0.351 |
| Window of 6 | 0.192 | 0.303 | 0.327 |
| Window of 24, plus the mean of recent residuals (gain 0.2) | 0.194 | 0.280 | 0.274 |
| The same, shrunk toward 0 where it is within the noise | 0.194 | 0.273 | 0.295 |

The last was chosen. A short window gains little, and would lose the slope, which needs different
constants: one query over many partitions would fill it.

## Forecast

A mean-reverting process was the obvious model, but load comes in episodes: it holds and then steps.
Each site keeps the lengths of its last 24 loaded and unloaded episodes. The current one is expected to
last for the median remainder of those that reached its age. That changes only stages that outlast an episode.

## Not built

Neither EXPLAIN nor sampling at the source is used: either costs a round trip before the estimate.

## NaN

A differential run failed 20 of 131 queries in planning. Just after a plan switch, one node had begun to
learn NaN from every stage, and had shared it. A site's exposure is a running sum, so one stage with an
expected time of NaN spoils all later ones. Two ratios of observed work could be 0/0; the failure appeared in one of
three runs, and no trace confirmed which. Both are guarded, and so are the entrances of both models.

## Regret, and empty chunks

The chosen plan took 1.59 times as long as the best forced one at p95, on a quiet machine. The first
guess was interference from forced plans that ran beside it; timed alone, it was 1.86. Two reports
were slow only after their forced plans had run. Those plans split scans at arbitrary pages, most chunks
were empty, and the geometric mean taught the shape 9 rows for a scan of 18,700. Timed before the forced
plans, the chosen ones are at 1.07 (on a busy machine).

The weakness remains for real chunks under a clustered condition. Learning the sum of a scan's chunks as one
sample would remove it; a gateway does not know today which stages form one scan.

## One probe is not enough for a step

Twice a load step was in the model after 4.6 to 4.8 s, which is the next periodic probe, instead of 0.5 s. The likely
cause is a gap probe that saw the new sessions but read low, after which no census asked for another. Such
a probe is now repeated after 0.5 s.
