# Sources larger than memory

## Problem

Every earlier run had sources that fit in memory and results of a few megabytes. Bexley's sources have 20 to 200 GB.

A reference server with 100 GB was not available, so the `archive` workload derives every value from an order's ID, and
`check-archive` computes each answer by one pass over the IDs. The runs below had five sources of 20 GB and five nodes, each on
a machine with 2 cores and 8 GB, and a heap of 3 GB. `wide_key_join` joins two inputs of 10 GB, and `full_join` two of 98 million rows.

## What failed, in the order found

| Observation | Cause | Change |
|---|---|---|
| A node ran out of heap on the 10 GB inputs | It acknowledged chunks before decoding them, so senders outran it, and it kept out-of-order chunks decoded | Acknowledge after spooling, and decode at most 8 chunks ahead (`59f2eb7`) |
| Spill files would have exceeded their 30% of the disk | They were not compressed | Compress once 5% of the disk budget is used, so small spills do not pay three times the CPU (`59f2eb7`) |
| Each of 32 chunks returned 670,000 of a million groups, or hashed a million shipped rows again | Splitting ignored the work that each chunk repeats | No split if that adds over 30% (`62c762b`) |
| `wide_key_join` switched plans twice in its first 65 s and discarded finished scans | `id <= N` is clustered: the first chunks returned three times their share, which was extrapolated to the chunks that were going to be empty | A clustered range of up to half a table is not split (`44578fe`) |
| Its join was started on four nodes in turn. `full_join` discarded 126 s of work to swap its sides. | A Java operator's time came from row counts alone: 4 s for a join that took 154 s. The overrun was charged only to the running stage, so any other placement looked 4 s from done. | The prior counts bytes and spilling, the work model corrects it, and an overrun applies to every candidate (`44578fe`) |
| Two gateways lost their source sessions to `idle_session_timeout`, 15 s after a join began | Probably starvation: virtual threads are not preempted, and there were two carriers | A spool's reader yields every 10 ms (`44578fe`, `6d0b52a`). That timeout did not recur. |
| `month_balance` took 52 to 67 s, nearly all of it to look up 2.9 million adjacent keys | PostgreSQL 15 prices each key as a random read, and scanned all 20 GB | Many keys on a clustered column are read as one index range, with the array as a hashed filter: 11 to 14 s (`b9305f6`) |
| `unindexed_filter` was estimated at 27 s, then 9 s, and took 33 and 38 s | The work model knew that the form of the scan that had run was slow. An equivalent form with a useless `GROUP BY` had only its prior, which assumes cached pages, so it won. | A form that has not run takes the learned excess of those that read the same rows (`4b12317`) |
| `wide_key_join` failed twice: a source's disk was full | The same effect chose to group 15 million keys of 350 bytes at the source | That, and a price for groups that spill (`4b12317`) |
| `full_join` still swapped its sides after 110 s | Progress was judged by rows, and a spilled join has none until both inputs are partitioned. At 6% of its rows it seemed to need 300 s more. | Joins and aggregates are judged by time alone (`a563bcc`): 274 s before, 164 to 189 s after, together with the next change |
| The join of `wide_key_join` took 138 to 154 s | A sixteenth of 10 GB, with its keys, exceeded the budget of 750 MB, so it was probably partitioned twice | Up to 64 partitions, by the size of the budget (`6d0b52a`): 90 to 92 s |

## Wrong guesses and options not taken

- **Spools starving the hash table.** The slow join looked like recursive partitioning down to the 2 MB minimum. Operators have their
  own budget, and a profile showed compression (19%) and hashing (17%) instead.
- **A key range beside the key array.** Adding `BETWEEN min AND max` did not change PostgreSQL's plan (30 s), because every index path also
  includes the array. Comparing `key + 0` with the array does. The worst case, 323,000 keys spread over the whole table, then took 39 s.
- **Hiding the array's size** in a subquery would force the index. It was not built: PostgreSQL hashes only constant arrays, so a
  lossy bitmap or a dropped index would compare every row with millions of keys.

## Open

- Estimates of full scans still vary by a factor of three between runs of one query: 12 to 31 s for scans that took 22 to 59 s.
- A receiver that is short of CPU acknowledges late, which looks like a slow link, so its streams are relayed for no gain.
- A join uses one core. Joining partitions in parallel was not built, because the nodes of this test had no core to spare.
