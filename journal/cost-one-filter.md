# One filter for links, load and disks

## Problem

Bandwidth had a filter of interval rules, CPU load a Kalman filter with a CUSUM, the disk a decaying residual and a window with an expiry.
Each had its own ageing and its own idea of a step. Under the shifting benchmark a link was still off by 3 times for up to 15 s: with 10% jitter
one probe is weak evidence, and rules that need two conclusive samples discard weak ones.

## Options

| Option | Outcome |
|---|---|
| The Kalman filter for everything | Rejected on paper. Most link samples are one-sided, and the state after a slow sample has two modes. |
| Timing packet trains at the receiver | Not built. It needs a protocol change, and BBR's pacing limits it as well. |
| A histogram Bayes filter over the logarithm | Chosen. A sample is a likelihood function, so bounds, jitter and outliers need no rules. The probability of a twofold error decides when to probe. |

The round trip keeps its median of five, because it needs 1% precision and a bin is 10% wide. Idle page rates keep their medians: they do not step.

## Links

20 links, read four times a second for 80 s, old and new alternately on a quiet machine. The third pair started beside 16 busy processes.

| | Too low: time, periods over 5 s, longest | Too high | WAN MB |
|---|---|---|---|
| Old | 6.8%, 9, 9.3 s | 7.5%, 6, 15.0 s | 41.5 |
| New | 1.5%, 0, 1.8 s | 3.7%, 1, 8.8 s | 51.9 |
| Old | 4.5%, 4, 10.5 s | 5.7%, 2, 8.3 s | 43.7 |
| New | 2.7%, 2, 7.5 s | 4.7%, 2, 8.3 s | 54.7 |
| Old | 7.1%, 9, 10.0 s | 5.1%, 2, 8.5 s | 43.0 |
| New | 2.6%, 0, 3.5 s | 3.6%, 0, 4.8 s | 65.3 |

The goal of no period over 5 s is missed 5 times, against 32. All 5 were on links of 120 ms or more, where the jitter is about as long as a probe that the
budget allows. The extra bytes probe all links of an active node, which any relay may use. In the unit simulation, probes take 0.37% of a link.

What traces of the first version showed, and the count of long errors in 2,000 simulated episodes:

- Two probes in a row each met a retransmission, and agreed on 0.2 MB/s. A delay that fits a loss repair is now a likely outlier.
- Probes under that low estimate were charged at it, and the debt blocked the next for 5 s. A debt now shrinks when the estimate rises. With both changes, 4 became 0.
- A baseline that followed the estimate within 180 s left a recovered link at 40% of its rate. It follows within 600 s.

## The static baseline

`live_costs: false` froze a link's state when its start-up search ended: with the bytes of the last probe still queued, and at any rate that busy cores
had caused. That once gave an estimate of 379 s, and handicapped the baseline. The frozen state now has no queue or loss, and a measurement that is 1.5 times better replaces it.
The 379 s were not reproduced.

## What each load mechanism gains

The simulator, shifting, with replicas, 3,053 queries. Each row removes one mechanism. The ratio is the larger of estimate and actual time over the smaller.

| Removed | Ratio p95 | p99 | Mean s | Verdict |
|---|---|---|---|---|
| Nothing | 1.187 | 1.430 | 0.561 | |
| A gap probe when the activity sample changes | 1.268 | 1.729 | 0.588 | Kept |
| Its repetition | 1.187 | 1.483 | 0.563 | Kept |
| A probe after a suspected step | 1.186 | 1.445 | 0.562 | Deleted |
| A second ageing of reports at the receiver | 1.187 | 1.439 | 0.561 | Deleted |
| The residual of stages | 1.179 | 1.422 | 0.561 | Kept: the simulator has no load that probes miss |
| The server's speed factor | 1.182 | 1.458 | 0.556 | Kept: its cores are all equal |
| The forecast | 1.184 | 1.434 | 0.562 | Kept: few of its queries outlast an episode |
| Taking back service after a step | 1.187 | 1.430 | 0.561 | Kept: only long stages need it |

The last four have unit tests but no measured gain. On an earlier simulated workload, the old filters gave a ratio of 1.22 and 1.54, and the new one 1.19 and 1.51.
The disk's two values were not measured on a disk after the change.

## A link that fails during a transfer

A transfer of 0.6 s took 3 to 4.7 s when its link went dark or fell to 2%, with either filter. The model was not the cause. Relayed chunks arrived,
but their acknowledgements took the dark link back, and each waited 2 s for its timeout. They now also return through the relay. And a relay's window began at one chunk, so
it needed four round trips to fill; it begins at four.

| Seconds, at 15% and 60% of the transfer | Before, three runs | After, one run on other cores | Known beforehand |
|---|---|---|---|
| Outage | 3.2 to 4.7, and 1.0 to 4.4 | 1.4, 1.1 | 0.9 |
| Drop to 2% | 2.9 to 3.7, and 0.8 to 1.0 | 2.0, 0.5 | 1.6; 0.7 in the earlier runs |

The two changes were not measured apart.
