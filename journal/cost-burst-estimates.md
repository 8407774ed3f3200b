# Estimates in bursts

## Problem

With bursts of 200 in the central layout, the median error was 37% on separate machines. On four
shared cores it was 57%. The models leave out the coordinator's own queues, and the first queries of a
burst are estimated before the rest has arrived. The calibrator also had one history, so each burst
replaced it and inflated the estimates of the queries that followed.

## Options

The calibrator now keeps commit times, overheads and errors apart for five levels of concurrency.
The options for a level's overhead were compared by replaying the logged estimates and times of two
runs (`benchmark --engine central --scenario shifting_herd`, 10 sources, three nodes, four cores in all).
The figures are the median errors of the queries in bursts.

| Overhead | Run 1 | Run 2 |
|---|---|---|
| The level's median over 300 queries | 48% | 62% |
| Its 35th percentile | 48% | 48% |
| That, scaled by the square root of the mean planning time of the last 30 queries | 55% | 39% |
| That, scaled by the planning time itself | 59% | 41% |

The relative error of an overestimate has no bound, so a quantile below the median is better. The scale
matters when the first burst meets a cold JVM, as in run 2, and costs a little otherwise. The third
option was built (`eed5222`). With levels alone, the error outside bursts was 15.5% and that of all queries 41%.

## Additive or multiplicative

An additive overhead treats a lookup and a report alike, and a factor overestimates the long queries. A
second replay compared `remainder = factor * prediction ^ p`, with the factor at the level's 30th and 40th
percentile, on run 2 and on a new run with 13 bursts of 100.

| Estimator | Run 2 | Run 3 |
|---|---|---|
| As built at the time of the run | 65% | 38% |
| The simulated plan alone | 57% | 46% |
| p = 1 | 50 to 52% | 34 to 36% |
| p = 0.5 | 45 to 50% | 27 to 28% |
| p = 0.25 | 46 to 55% | 25 to 26% |
| p = 0.5, scaled by the fourth root of the planning time | 43 to 46% | 30 to 31% |
| 60 nearest neighbours by concurrency, planning time, prediction and share of the same shape | 43% | 29% |

This replay counts the first burst too, which the first one left out. p = 0.5 replaced the additive overhead and its
scale. Nearest neighbours gain little for a search at each estimate. Smaller exponents suit these starved
nodes, but would ignore the plan where the coordinator is not the bottleneck.

The rest of the error is not in the history: the first queries of a burst are acknowledged before the others exist.

## One table instead of fitted formulas

The 35th percentile and the square root were selected by replaying three runs against the reported error, and a correction for
each plan shape helps no first run. All three are deleted, with the separate additive overhead. The calibrator now keeps the median
ratio of actual to predicted time for each power of two of the prediction and each power of five of the concurrency. Any curve
between additive and multiplicative can come out of that table. Its error in bursts has not been compared with the formulas' on the same runs.

## An earlier burst does not predict the next

After a slow burst, the estimates of a faster one were up to four times too high, because the table held the slow one's errors. A replay of 45 logged bursts of 40 to 1,000 queries, on three schemas and contended cores, compared the options:

| Correction from 25 concurrent queries on | Mean of the bursts' median errors | Bursts above 30% |
|---|---|---|
| The table | 24.8% | 14 |
| The table, and at least the running queries times the interval of planning (`dac3ff9a`) | 24.6% | 13 |
| That bound alone | 26.5% | 9 |
| The table, emptied after 5 s without a burst | 20.6% | 10 |
| That, with one set of samples for all these levels (chosen) | 20.2% | 9 |
| That, with the bound | 20.7% | 7 |

The bound is Little's law. It halved the error where the coordinator was the bottleneck, but raised it where queries waited for a source, so it was removed in `b3730955`.

On quiet cores, 18 bursts of 200 had median errors of 20 to 153% in 0.4.0 and 9 to 58% afterwards. Their medians are 37 and 33%, and 3 and 9 of them meet the goal of 30%. Bursts of 1,000 stayed at 28%.
What remains is a burst's first second, in which no query has ended. The models lack the nodes' run queue, which makes estimates up to 2.3 times too low, and count statements that will be merged in full, which makes them up to 7 times too high.
The run on 60 sources of 20 GB, with errors of 65 to 85%, was not repeated.
