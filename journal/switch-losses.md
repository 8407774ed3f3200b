# Switches that lost, and links that forgot

## Released snapshots and restarted statements

A worker closed a snapshot with its last stage, and a switch in transit then failed and retried. `Replanner` tried to predict such ends, and planned those sites on a new snapshot.
That gave every stage there a new ID, so running statements were cancelled and sent again.

The prediction is gone. A shared snapshot stays open for 750 ms after its last stage, or until the query ends. A snapshot that occupies a statement's connection still closes at once.
In `differential --queries 60`, which forces switches, 20 of 302 switches were retries after a released snapshot before, and 0 of 282 after.

`ExecutionProgress.restartsStatement` rejects any plan that cancels a statement and sends the same text to the same server, unless other keys halve its rows.
A stage without inputs whose first report is still in transit now counts as running when the replanner asks which scans are about to end.

## Keeping started statements

That rule had a price. A scan of 55 ms whose rows need 1.5 s on a slow link was no longer replaced by a lookup of 30 keys, so that query took 1.8 s instead of 0.7. The search had only
two candidates, the running plan and the cheapest one from scratch, and the second was forbidden.

| Option | Result |
|---|---|
| Allow an index lookup after a finished scan | Not built. It repeats finished work. |
| Choose only the joins' sites anew (f0a9868a) | 0.27 s: a summary of the 30 keys filters the finished scan at its gateway. But a plan that had to keep an early aggregate could not drop a lookup of 970,000 keys, and took 19.6 s. |
| **Keep the running plan's first decisions, as few as its statements need, found by bisection** | 0.27 s and 5.1 s |

## Cliffs

`switches --at 15 --mode ADAPTIVE,STATIC` prints each case's gain over static plans now. `LINK_CLIFF` is 2% of the bandwidth, with 200 ms more delay and 2% loss. One run each, on a busy machine:

| Seconds | Undisturbed | Adaptive | Static |
|---|---|---|---|
| 4 times slower, with a replica | 2.2 | 3.7 | 7.0 |
| Link cliff, with a replica | 1.4 | 3.7 | Over 25 |
| 12 times slower, no replica | 1.4 | 9.8 | 9.0 |
| Link cliff, no replica | 0.65 | 3.1 | 9.2 |

The first case misses a gain of 3. A move starts again on a new snapshot, so after an event at 15% even instant detection gains only 3.55 / 1.15 = 3.1.
With `--length 30` the same case took 35.6 s against 104.6 s, a gain of 2.94 (undisturbed 33 s; one run each, on a busy host). Without a replica, no plan avoids a slow server.

## Slow links

Without informative samples, the filter of a link's rate returns to its baseline, and each step of the round trip moves 70% of it there. Plans then used a link that was still slow.

| Option | Result |
|---|---|
| Mix the measured rate into the filter's steps, with a share of 0.6 (d6cce11d) | Holds the rate, but also changes when probes are due and how soon a recovery is believed |
| Leave the filter alone, and report the last measured rate of a degraded link until a sample refutes it | Chosen. The filter's decay is what makes a probe due, and a degraded link is probed while unused |

With the first, adaptive plans in the simulation took 819 s over four seeds, against 828 s without retention.

The simulations draw link jitter and the planner's ties from one generator, so one more probe can flip which copy a long query reads. On seed 1 that moves the static total
between 211 and 267 s, and decides whether 500 queries contain one switch or none. The test for a switch therefore causes its own slowdown now.

The probes of a path from a server may be unable to refute a low rate, and plans avoid that path, so holding the rate for ever could exclude a recovered replica. The rate of a saturated
transfer therefore stays for 10 s more than it has lasted, unless a faster transfer refutes it. Plans then [see the baseline](bugs/bug-recovered-path-avoided.md).
