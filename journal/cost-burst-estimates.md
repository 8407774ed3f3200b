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
option was chosen. With levels alone, the error outside bursts was 15.5% and that of all queries 41%.
