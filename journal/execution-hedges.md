# Execution: hedges, and what an overrun means

## Problem
A statement that runs past its estimate has one of three causes: load, which a replica avoids; more work than estimated, which a
replica has too; or a stalled backend. The first version charged an overrun to the running stage alone. Every other plan then looked
faster, and a query with a costly filter moved between two idle copies up to six times. On 21 GB sources, two of two long scans threw
away finished chunks for an untried shape with a "gain" of 21 s.

## Decisions
**The gateway reports attained service**: elapsed time divided by the slowdown that its load model measured. What exceeds the
estimate is work, and every candidate that reads the table inherits it (`72f2458`). An overrun alone never causes a move.

**A stall then needs a race.** It looks exactly like excess work, so the late statement runs on a second copy, and the result comes
wholly from the first to finish. A hedge on a shape that has never run would fire on every wrong prior, so only learned shapes are
hedged, beyond 2.5 deviations of their own spread (`94b75a2`).

**A hedge ends when it is as late as the original.** At first it ran until one side finished: for a 10 s scan estimated at 0.2 s,
a lost hedge cost 7.0 s of source time. With this rule it cost 1.7 s.

**Close calls race too.** A server became 12 times slower 60% into a 10 s scan. Staying was predicted at 12.0 s, because earlier
episodes had been short, and moving at 10.4 s, inside the margin. The load lasted, the query moved 9 s later, and took 27.5 s: worse
than either choice made at once. Such a query now starts the move as a hedge if the budget allows.

**Service is corrected at a load step.** Between a step and its detection a stage was credited the speed of an idle server, looked
almost done and stayed: 3.7 s for a 0.85 s query. A guess at the coordinator (at most half done) did not fix that. The gateway knows
the last census that saw the old load, and rescales the service since then. Censuses run every 0.15 s, not 0.5 s, beside a long stage.

## The limit
Chunks finished on one server cannot be combined with chunks from another, because a snapshot cannot move. A move at 60% of a query
therefore takes at least 1.6 times as long as a plan that started on the other copy.

## Trying to observe a split

No case of the suite has a multicore source, so none can show a `parallelism` switch. A manual attempt used `up --sources 5 --scale 0.3
--cores-per-source 4` and a lookup of 200 keys whose filter hides 5 s of work from the estimate. It did not split in any run.

- An overdue statement is assumed to have half of its work left, so `StepParallelism` needs a speedup above 2.5.
- The load model had learned a speedup of 1.6 to 2 after short concurrent queries, and 3 after four long ones had run side by side.
- With 3, that test passed and there was still no switch. The margin in `Replanner`, which adds the candidate's uncertainty, is the likely
  cause; it was not traced.
- A scan needs a table of 128 MiB before it has two page ranges, which this data set lacks.
