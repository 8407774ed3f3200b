# Clients' records in bursts with a lost node

## The question for a machine of 32 cores

Do the promises hold in bursts of thousands of queries with a node lost at the peak, after the changes to admission, proofs and joins? Eight shared cores cannot produce such a burst without stalls of their own.

A second question used the same machine: do the later fixes hold at the limits, with 1,000 sources, replicas and MySQL in bursts, and faults during passes?

## The answer to the first

An independent test of `3526afd3` sent about 70 bursts of 200 to 2,500 queries over 30 to 150 sources, and killed, paused or cut off a node in them. None had a wrong row, stale read, missed proof or lost ID.
About 12,000 answers to generated joins on composite keys below `DISTINCT` equalled PostgreSQL's, under random plans, forced switches and 55 faults.

Its finds came from reading instead: two wrong answers for a table that is moved, a heap exhausted by long error messages, and a malformed error. With 150 servers on three cores, one lost node also failed up to 804 acknowledged queries; with 16 cores it failed none. That run's simulated WAN shared the starved cores, so the harness is not ruled out. Each has a file in `bugs/`.

## The checkers in the testbed

The independent recorder and the generator of overruns were 2,400 lines of Python, with their own fleets and proxies. Copying them would have given the project a second fleet, so their checks were added to the testbed's commands.

- `faults --burst N --all-requests` adds bursts with equal queries, cancellations, timeouts, listings and a saved view as a register. [The benchmarks](../docs/benchmarks.md#faults) have its runs.
- `differential --generator overruns` stops sources' backends for 1.5 to 6 s under misestimated joins. Two schemas with 1,941 queries and 164 stopped backends gave 67 switches, 33 of them races, and no wrong row.
  One query timed out, which was [a real bug](bugs/bug-in-over-aggregate.md). Another difference was the grammar's: a tie between `0` and `0.00`.

Not carried over: cursors and `COPY` as clients, the sources' activity as a check of connection limits, replicas under overruns, and writers that move join keys. Neither option runs in CI; `QueryHistoryTest` tests the new checks.

## The answer to the second

Another independent test, of `f8888932`, found no wrong row or lost ID in about 12 bursts of up to 20 queries over 1,000 databases, 12 of up to 700 over replicas, 45 of up to 700 over MySQL, and 45 answers in passes, mostly under faults. The bound on stuck queries did not fire.
It found a wrong answer for a moved copy or group member, a join of two views that gets no passes, [a slow promotion](bugs/bug-promotion-of-many-databases.md), and [late answers to 200 unpruned queries](bugs/bug-burst-over-1000-databases.md).

Its leads, none of them reproduced:

- MySQL bursts took up to 14 s after a kill. `TransactionPool` revokes one idle transaction every 5 s.
- `QueryAttempt.openResult` pins tables at the first read, which would fail after 1,000 versions of the catalog.
- `TransientConstraintCheck` would fail a statement after two `GRANT`s, one on each side of its check of locks.
- A grouping in passes once failed with `53100` after four restarts.
