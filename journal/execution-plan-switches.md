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

## Long transfers
A 10 s join of two 2.4 million row scans switched up to 7 times and took up to 24 s, undisturbed or nearly so, on two starved cores.
Four causes, fixed in `c8c3fd7`, `5a1ac03` and `56ee040` and not measured apart:

- A link estimate dipped for one review (a predicted end at 65 s against 14 s), and finished scans were dropped. A switch for time now
  has to win twice, 6% of the candidate's time apart.
- The rule against repeating finished work compared SQL text, so the same scan with a GROUP BY passed it. It now compares tables, and
  the search applies it, because rejecting only the winner hid the best plan that keeps the work. It has no exception for large gains:
  two such dips predicted gains of 2.6x and 5.3x.
- A Java operator alternates between waiting and running. When it reported as running, the simulation ignored its unfinished inputs.
- A Bloom filter that passed every row was replaced by the same filter from the other side, with the same estimate.

## The central layout
Time on the path to a distant server was known only when a statement ended, so until then it counted as work, which every candidate
inherits. With a link at 2% and a free replica, a query stayed past its 20 s timeout. The gateway's samples of each backend now give
that time while the statement runs (`ff40cb5`): 5.1 and 5.9 s. That change caused a regression. A statement that had sent 90% of its rows
when its path went dark had received almost no work, so its remainder was predicted at 0.1 s, and it waited 17 s for the read
timeout. An unreachable server's path now costs 30 s (`fd7beec`): 4.0 and 7.2 s.

## Not solved: a link that is almost dark
On 4 Mbit/s links, two links at 2% carry 10 kB/s, and their buffers hold several seconds. They alternate between silent, reconnected and
seemingly usable. A 38 MB transfer with a free relay moved at a third of the relay's rate, and in two of three runs the query restarted with
SQLSTATE 08006, after 255 and 168 s. The guess was that acknowledgements on the direct link made the sender resend its relayed window.
Acknowledging relayed chunks through the relay too did not help (the second of those runs), and was not kept. Untested: keeping all
messages off a link for some time after it has been reconnected for silence.

Healthy links of that rate are affected too: the undisturbed transfer took 61, 116 and 171 s, with predicted relay gains of up to 580 s, so
the link estimates are far off. One suspect, also untested, is the send window's floor of 2 MiB, which is 4 s of such a link and 12 times
the silence after which a link is bypassed.

## A wrong answer
`9ad2628` let Java operators end on an empty required input. A partition union's inputs carry their consumer's flag, so one empty
partition emptied the union, and about 10% of the freight queries returned no rows until `cd39e58`. The generator had found nothing in 1,250
executions; the benchmark's answer check found it. Run `verify` as well as `differential` after a change to execution.

## The suite
A query could start on the replica, so that the event missed it. The suite now disturbs the copy that the first plan reads, and
counts completed chunks in the servers' own statement logs (`1980036`).

See also [review triggers](execution-review-triggers.md) and [hedges](execution-hedges.md).

## The rules in 0.2.0

Unfinished stages that the new plan lacks are cancelled at the source. A join with an empty input ends at once, and the stages
that only it needed are cancelled within 0.3 s.

**Margin.** A candidate must save 50 ms and 15% of the remaining time, plus half of its additional uncertainty. The share rises by
5 points with each switch, and a query switches at most 6 times. Time that load and links do not explain counts as work, and is
charged to the candidates too. A switch for time must still win after 6% of the candidate's time, at most 5 s. No switch drops a
finished statement and reads its tables again at the same server.

**Hedges.** A query hedges at most once: when a statement of a known shape is late for no known cause, when it waits for the path
to its server for longer than the link model explains, or when its server has slowed down and a move is predicted to win by less than
the margin. Lost hedges may waste 1% of the source time of a node's queries.

**Relays.** Each chunk of a stream is routed when it is sent. A link that has been silent for 330 ms is bypassed, for assignments
and reports too. A stream that overflows a healthy link into a relay is not reported as a switch. The central layout has no node to
relay through, so only a replica avoids a collapsed link there.

**Large results.** The coordinator withholds the first 1 MiB of a result, and any switch is possible until then. After that,
transfers still change route, and a source none of whose rows has left can still move or be hedged. Each source's first 1 MiB is
withheld for that purpose. The rest of the plan is fixed.
