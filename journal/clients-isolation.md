# Keeping one user from stopping a node

With a 1 GB heap, three sessions of chained CTEs kept a node from answering even its health check,
twelve long IN lists made another user's 30 ms join take 13 s, and ten unread 50 MB rows ended the
process.

| Resource | Mechanism | Rejected, without being built |
|---|---|---|
| CPU for analysis and planning | Platform threads, which the kernel preempts. A free one goes to the user who holds the fewest, and eight are kept for users who hold none. Cancellation interrupts. | Round-robin turns alone: they were there, and do not help once long tasks hold every turn. |
| Heap for wide rows | An array of 2 MiB or more is refused if the heap would be over 70% full after a concurrent collection. | A reservation for each row: a batch passes through spools, codecs and stalled clients, and none of them knows when the last reference goes. The heap's own figure covers every holder. It favors small rows, not users. |
| Heap for analyzed trees | PostgreSQL reports the size first. A tree above 1/512 of the heap is analyzed again in a queue with one slot for each GiB; one above 1/16 is refused. | A limit on the text: `BETWEEN` doubles the tree with each level, and a comment adds nothing. |
| Heap for planning | A task that has allocated a quarter of the heap is interrupted while the old generation is three quarters full. | |
| Heap for requests | Charged as bytes arrive; a user gets half of what the others leave. | |
| Heap for result pages | A fair semaphore over downloads | Charging bytes would refuse parallel exports that only need to wait. |
| The private PostgreSQL | 2 GiB for each process by `ulimit`, and a monitor that ends the largest backend when all exceed their budget | A cgroup needs privileges, and its kill restarts every backend. |

## Results

`scripts/measure-isolation`: three secured nodes with `-Xmx1g` and the source on 8 cores of a machine
whose load average was above 100. One user repeats a two-source join for 12 s while another repeats
the case. One run each; the first user had no error, and no health check failed.

| Case | Clients | p50 ms | p99 ms | The heavy user got |
|---|---|---|---|---|
| None | 0 | 45 | 146 | |
| IN list of 140,000 | 12 | 46 | 770 | 7 answers, 14 timeouts of 10 s |
| IN list of 450,000 | 4 | 39 | 125 | `54001` |
| IN list of 5,000 rows | 4 | 45 | 243 | Answers |
| Unread 50 MB row | 10 | 27 | 363 | |
| 100 MB row | 8 | 107 | 194 | 2 answers, 51 times `53200` |
| 12 subqueries over a 100 MB value | 1 | 54 | 130 | `53200` |
| Stalled 8 MB upload | 10 | 25 | 134 | |
| Unread page; with a 50 MB row | 60; 16 | 24; 24 | 261; 109 | 200; 200 or 429 |
| `array_agg` of 5 GB; `jsonb_agg` of 10 million rows | 2 | 22; 23 | 33; 72 | `53200` or a timeout |
| Endless recursion | 2 | 23 | 42 | A timeout |
| 4 MB error | 1 | 23 | 45 | The error |
| 5,000 UNION ALL branches | 3 | 26 | 107 | Answers |
| 200 uses of a 1 MB parameter | 1 | 23 | 45 | Answers |
| 18 chained CTEs | 3 | 23 | 48 | Answers |

Earlier builds, on shared cores of the same machine, had a p99 of 1.1 to 1.9 s for the wide rows and 1.4 s for the
IN lists. The mechanisms were not timed one by one.

## What failed on the way

- The planner on SQL text exhausted the heap on the repeated parameter. No thread pool helps against that.
- Translating the analyzed tree did the same for the IN lists, until trees had their own limit and shared their tokens.
- Binding the repeated parameter as a subquery stopped PostgreSQL from folding `$1 || '0'`, so the
  query timed out after 15 s. With each such call in its own subquery it takes 1.0 s.
