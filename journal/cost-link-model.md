# Measuring links without paying for it

The link model has to follow a tenfold drop of bandwidth within 2 s, must not mistake a sender with
little to send for a slow link, and has a budget of 1% of each link. Figures are from the simulated
WAN (100 Mbit/s, 65 to 180 ms) on a machine that was shared and busy.

## What a sample is

| Option | Outcome |
|---|---|
| Bytes divided by the time to the acknowledgement | Rejected on paper: 100 kB at 180 ms reads 4 Mbit/s on an idle 100 Mbit/s link. |
| Bytes in flight divided by (time - round trip) | Rejected on paper: right for one burst, infinite for a stream that just fills the pipe. |
| Time from max(previous acknowledgement, send + round trip) to the acknowledgement | Chosen. It is the time at a FIFO bottleneck, whatever the sender did. One 14 kB message read 9.4 Mbit/s on a 10 Mbit/s link and 1.9 on a 2 Mbit/s link. |

A sample within three times the jitter, or one that TCP's ramp-up mostly explains, is only a lower
bound. A short sample needs a second one to confirm a step, because one retransmission looks the
same. A transfer that has seen no acknowledgement for long is an upper bound, so a collapse is in
the model before the transfer ends.

## BBR hides a recovery

The first version followed drops but not recoveries. BBR keeps pacing at the congested rate and
raises it by a quarter in one of eight round trips, so a probe measures BBR and not the link. Real
transfers were just as slow, so this was a performance bug too.

| Estimate after the link is back at 100 Mbit/s | from 10 Mbit/s | from 2 Mbit/s |
|---|---|---|
| Probes alone | 23 after 12 s | 2 after 12 s |
| Restarting BBR before a probe (select Reno, then BBR) | 60 after 3 s, 90 after 7 s | 66 after 3 s, 89 after 4 s |

Letting the first search run to 2 MB also took the start-up estimates of the 20 links from 24 to
129 Mbit/s to 83 to 104, with one link at 24.

## Probes cost more than the queries

A 14 kB probe every 1.4 s is 0.1% of a link, well inside the budget. It was still wrong: the idle
cluster sent 353 kB/s over the WAN, while 8,400 queries an hour added 100 kB/s. The search after
each recovery cost up to 2.4 MB more. On links at 2 Mbit/s the busiest carried 5.2%.

Now the probe budget of a link is 120 B/s, plus a fifth of its real traffic, plus 3 kB/s while it is
degraded. Half of the budget is saved for hints: a shift of the round trip, or a late small message.
A degraded link that proves 1.5 times faster is assumed to be back at its peak, without a search.
The price is that a drop on a link with almost no traffic is found by the next transfer and not
before it. In the simulator (one hour of shifting conditions, 2,927 queries):

| Probes | p95 and p99 of the estimate's ratio to the actual time |
|---|---|
| Every 1.4 s | 1.34, 1.74 |
| By traffic and hints | 1.38, 2.17 |
| None after start-up | 1.49, 3.37 |

On the real cluster an idle link went from 0.11% to 0.007% of 100 Mbit/s. A tenfold drop under light
traffic took about 1 s to show before and takes 2.4 s to over 10 s now; under large results it takes
0.7 to 1.7 s.

## Sentinels

That price missed the 2 s target, so links in use now carry a sentinel: the smallest message whose
delay shows a tenfold drop. It measures nothing. It only decides whether a 14 kB probe is worth sending.

| Version | Cost | A drop to a tenth is in the model after |
|---|---|---|
| 4.2 kB or more each second on every used link, and periodic probes on degraded ones (`e79393f`, `59643af`) | 59 kB/s in the shifting benchmark | 0.9 and 1.1 s; two of four were missed in 10 s |
| The same size, paid from the link's own traffic (`2562d6a`) | At most the traffic | Not measured. A link with little traffic earns no sentinel. |
| One packet every 0.85 s for 20 s after any query data (`31b915b`) | 1.5 kB/s a link | 0.4, 0.8 and 1.2 s at 3,000 queries an hour; a fourth link had been calibrated at 18 Mbit/s and stayed there |

Those runs had five nodes and ten sources on four cores; docs/cost-model.md has the current figures.
The size had been 4.2 kB only because smaller messages were not acknowledged. One packet takes 1 ms
longer at 10 Mbit/s, which a busy event loop also causes, so a late sentinel is repeated at twice the
size before it counts. If the probe that follows agrees with the sentinels within a factor of 2, it
confirms the step alone, which saves the round trip that the repeat cost.

A sentinel is compared with the median delay of earlier ones, to cancel the time that an
acknowledgement takes. The budget's property test then found a 112 kB/s link whose estimate stayed at
217 kB/s: the delay from the wrong estimate had become the usual one. The median is now clamped to the
timing noise, and on a slow link the sentinel is large enough to be an ordinary sample.

That version cost 42 kB/s under shifting links, twice the queries' rows, because each shift of the round
trip bought a probe of up to 40 kB. Halving the common budget (`1cd592c`) kept drops at 0.4 to 1.5 s, but
none of four recoveries was found in 11 s, and once false hints had left nothing for sentinels, so that a
drop took 7.7 s. Sentinels and probes now have separate budgets, and two early sentinels restore the peak
rate without a probe. If the link has recovered only partly, the next sentinels are late.

Both searches at start-up can meet starved nodes: 100 Mbit/s links were calibrated at 18, 29 and 40
Mbit/s, and no small probe can disprove that. A low rate that differs from the previous search is now searched again.

## Paths from distant servers

In the central layout only the server can send on the path, so a probe is a census with a padded answer.

- The first result over a path was assumed to start at the full rate. In a cold cluster, 10,000 rows
  from 180 ms away were estimated at 277 ms and took 976 ms. A path now starts in slow start.
- The budgets were fractions of the estimated bandwidth. A result over a lossy path shows the rate of
  one CUBIC connection, far below the link's, and that estimate starves the probes that would correct
  it. For at least 3 s after one congestion had ended, stages of 250 ms were still estimated at 500 to
  620 ms, with a correct load model. Budgets now assume at least 2 Mbit/s, part of the padding budget is reserved for a shift of
  the round trip, and one census updates the round trip of all servers on the same route.
- Ramp-up was modelled as a rate, which is right for BBR. CUBIC sends a window and waits: on idle
  connections, results took 1 round trip up to 14 kB, 2 up to about 40 kB and 3 up to about 100 kB. The
  rate model charged 17 kB a fifth of a round trip. Counting whole round trips, and 8 bytes of protocol
  for each row, took the median error of one node with ten distant sources from 5.1% to 1.1% (steady) and
  from 9.6% to 3.3% (shifting), over the same 635 queries.
- With BBR at the server, the padding measured its pacing: idle 100 Mbit/s paths read 8 Mbit/s or less.
  A read-only role cannot ask for the algorithm. So a delay that pacing could explain counts only on a path whose
  answers have recently been faster than pacing allows. Results of 100 kB had the same effect (23 Mbit/s),
  and now lower the estimate only if they are a round trip late.

## Wrong guesses

- Messages below 13 kB were first ignored, then used only as lower bounds. A property test found that
  the estimate of a 1 Mbit/s link, refreshed only by such probes, could never fall: it stayed 50%
  too high. They are now ordinary samples wherever they take measurable time.
- On the path from a distant server, a cold CUBIC connection's slow start looked like low bandwidth.
  The server's TCP state is not visible, so the initial rate is now inferred from each result, as
  the median of the last nine.

## Intervals instead of sentinels

The model above had three kinds of probe, two schedulers and 57 named constants (now 35), and it could hold a healthy link at its floor
of 0.016 Mbit/s for minutes. Three faults combined:

1. A late acknowledgement from a busy CPU was one conclusive sample, and a stalled transfer overwrote the estimate.
2. The peak to which a link returned was itself learned, so a start on busy cores left nothing to return to.
3. Probe budgets were fractions of the estimate. At the floor that is 6 bytes a second.

Everything that is not the link only lengthens a transfer, so each sample is now an interval of rates. The timing noise, which
widens it, comes from successive heartbeats and so includes the CPU delays of both ends.

| Mechanism | What it prevents |
|---|---|
| A drop needs two intervals that agree, and the second probe has another size | A CPU delay does not scale with the size. |
| A stalled transfer bounds the rate only while it is stalled | A pause leaves nothing behind. |
| A low rate returns to the nominal one unless samples renew it | Paths that no probe can measure, as from a server that paces. |
| Probes are paid in seconds of the link, at no less than 1 Mbit/s | A wrong estimate cannot starve its retest. |

`experiment steady_links shifting_links --sources 10 --scale 0.1 --rate 9000` reads all 20 links four times a second. The figures
are the share of readings that are 3 times too low or too high, and the periods longer than 5 s. One run each.

| Run | Before: too low | After: too low | Before: too high | After: too high |
|---|---|---|---|---|
| Steady, after a start beside 16 busy processes on 4 cores (70 s, shared machine) | 90.5%, 20, by 6,250x | 0.7%, 0, by 10x | 0% | 0% |
| Shifting, after that | 77.1%, 31 | 7.0%, 4 | 1.1%, 1 | 6.6%, 2 |
| Steady, idle machine (50 s) | 0% | 0% | 0% | 0% |
| Shifting, idle machine | 20.3%, 15, up to 29 s | 5.7%, 4, up to 8.5 s | 5.4%, 2 | 6.1%, 3, up to 11.5 s |

The mechanisms were not measured one by one on a cluster. The price is bytes: a link in use carries a probe of 14 to 64 kB where it
carried one packet. The WAN carried 11.9 MB instead of 6.3 in the steady run, which adds 0.05% of each link. Without queries, the
busiest link at 2 Mbit/s went from 0.72% to 0.36%.

The first version charged probes in bytes. The property test of a start on busy cores then failed: probes that were sized for 100
Mbit/s became a debt of minutes once the estimate had fallen.

A link that carries no query data is not probed, which accounts for some of the readings that are too high.
