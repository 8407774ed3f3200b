# Execution: when to switch, and to what

## Method
The `switches` suite of the testbed, with a replica. Every run shared a 32-core machine with other work (load average 40 to 200),
and each figure is one run. The stage reports, not the times, identified each cause below.

## First version
A search whenever a row count left a factor of 3 or the predicted finish slipped by 30%; a switch for a gain of 15%. No answer was
wrong, but four things were.

**Switches went to plans that had never run.** A scan with a costly function (8 s, against 1 s from statistics) met a source that
became 12 times slower. The query switched twice, ended up sending 2.4 million rows into another source as arrays, and took 15.3 s;
moving the same plan to the replica would have taken about 10. The work model learns by shape, so every untried shape still had the
optimistic cost. Besides, the split was searched on the slow server, and only the winner was then tried on the replica.
Changes: a candidate is charged the learned excess work of the running plan; a long query repeats the whole search on its best
servers; array parameters cost the cube of their size beyond 16 MB. Together, on a shorter scan: one switch, 7.8 s against 5.6
undisturbed. They were not measured apart.

**A hot key caused 4 to 6 switches** (4.0 s regional, 7.3 s and 13.4 s central). The stage that produced 147,000 rows instead of 12
was cancelled by the switch, its row count went with it, and the next plan read the same rows under another shape with the estimate
of 12. The first guess, that hysteresis was too weak, was wrong: with a pause after each switch there were still 6. The surplus is
now kept for the query, by tables and key filters; a stage past its estimate counts as half done; and the running plan is estimated
again before it is compared. After that: one switch, 2.5 s and 2.3 s regional, 4.0 s central.

**In the central layout a link at 2% stalled the query until its 30 s timeout, although a replica was free.** The path model learned
only from finished statements, and none finished. The gateway already sampled whether a backend was blocked on its socket; the bytes
received between two blocked samples are now a bandwidth sample. That change alone: 5.4 s.

**An underestimate switched 2 to 4 times** and was slower than staying (2.6 s against 2.2 regional, 7.7 against 3.7 central). The
keys left for the next stage before the coordinator heard their count, so a switch always abandoned started work. Holding the
consumer at its worker (`72f2458`) was not enough: the work model had learned from the finished stage before the review, so its rows
no longer looked like a surplus, and the next plan read them again under the old estimate. The surplus is now measured against what
the plan expected (`0b194a4`), and the margin includes the candidate's uncertainty.

## Dark links
A dark link was noticed after a second, and the relay could be a node that had lost the same target: 3.9 s for a 1 s query, against
2.8 s for the static plan. Heartbeats now announce silent links after 330 ms (`d10cdc8`). The static figure was itself misleading,
because routes adapted with both planner settings off. They no longer do, as the configuration promises, so comparisons with
`reoptimization` and `live_costs` off from before that commit have a stronger baseline than later ones.

## The suite
A query could start on the replica, so that the event missed it. The suite now disturbs the copy that the first plan reads, and
counts completed chunks in the servers' own statement logs (`1980036`).

See also [review triggers](execution-review-triggers.md) and [hedges](execution-hedges.md).
