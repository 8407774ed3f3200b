# Queries larger than the spill space

## Problem
A text-key join of 60 sources of 20 GB read 184 GB and failed. Its compressed inputs are about 55 GB, and five nodes had 5.5 GB each. Worse, a partitioned join held each row
almost four times until the query ended: in the scan's spool, in the transfer's partition, at the receiver, and in the operator's partition. An export larger than the spill space failed whenever its client was slower than its scans.

The test fleets had the same tables with rows of about 100 bytes: 60 sources of 200,000 rows, and five of 4 million. Nodes kept their data on a small `tmpfs`. All processes shared three cores of a busy machine, and each figure is one run.

## Releasing rows
| Option | Verdict |
|---|---|
| The coordinator drops a stage's rows when its consumers have finished | Not built. A join's inputs and all their copies exist before it finishes. |
| The planner marks a plan as read-once | Not built. It would depend on the size estimates that `SpaceCheck` had got wrong. |
| Always drop what has been read | Not built. Each retry and switch of a small query would repeat its scans. |
| **Leases, and a node that starts to release at 40% of its space** | Chosen. Small queries run as before. |

Each reader has a lease on the batches that it has not read. Reading a dropped batch is a transient error, so a missing lease costs a retry and never a row.
Only a hash join reads an input twice, while it may still swap its sides; it retains that input until it has partitioned it. Stages that may restart in the private PostgreSQL retain theirs.
Partitions now replace their input, so the passes inside `HashJoin` are deleted. A sort of an input that fills most of the space, which was an open bug, also passes.

The price: a releasing query makes no plan switch, and a fault repeats everything on the releasing nodes. Flags for each stream would save little, because a lost join needs all its inputs again.

## Backpressure
A writer waits only for a reader that is reading now, and such a reader waits only for its own consumers. Every chain of waits therefore ends at the client or at an operator that consumes, which rules out a deadlock.
Streams carry the state in their acknowledgements, and a paused sender polls with empty chunks, so that no lost message can leave it paused.

- A reader first counted as reading after its first batch. A client that fetched 1,000 rows and paused had not finished one, and the export failed.
- Only divided scans paused at first. Twenty undivided statements then outran a node's partitioner, and a join failed even with 18 passes. Such statements now wait up to a second for each batch while the space is half full.
  They never stop, because a server that cannot send does not act on a cancellation. An export of 30 undivided statements to a client that paused for 20 s therefore still fails with 28 MB of space.

## Passes
| Option | Verdict |
|---|---|
| Choose the passes from estimates | Not built. Repeated text compresses a hundred times, and each needless pass reads all sources again. |
| **Start again when the space is full, with the fraction read so far as the measure** | Chosen. With k passes, the failed attempt costs less than 1.5/k of one. `estimated_ms` is wrong for such a query. |
| A hash filter in the sources' SQL | Not built. `hashtext` depends on the encoding, and MySQL has none. The gateway filters instead, so in the central layout each pass crosses the WAN whole. |
| Shrink the inputs with key summaries | Not built. 93% of this join's rows match. |

`PassDivider` works on the finished stage graph, so groupings and windows get passes too. One in seven random plans has three passes, which puts passes and releasing under the query generator and the fault checker.
A refusal needs both the statistics and the progress of the chunks to agree, since either alone can be wrong a hundredfold.

## Results
| Query | Space for a user on each node | Before | After |
|---|---|---|---|
| Text-key join of 12 million rows, three nodes | 89 MB | `53100` after 7.8 s | 17.6 s, one pass |
| The same over a tenth of the sources | 28 MB | | 5.8 s, peak 12 MB |
| The same over all | 28 MB | | 31 and 53 s, with passes; peak 30 MB |
| Export of 660 MB whose client first pauses for 25 s, two nodes | About 65 MB | | 32 s, peak 39 MB |

For the stated statistics of 60 sources, dividing and simulating a plan takes 10 to 21 ms for 4 passes (261 stages) and about 0.1 s for 32 (2,081). The real text-key join should need four passes, predicted at 317 s.
At ten times that size it would need over 20 passes of 730 s, and is refused after about 5% of its input. Neither was run.

## Memory
| Bug | Cause | Change |
|---|---|---|
| `53200` for 25,000 rows of 4 kB on a heap of 320 MB | Only 95 MB were live. Each check started a concurrent cycle, which displaced the mixed collections that free old regions. | Heaps up to 512 MB are compacted before a refusal, and G1's eden does not count. Leaving out the eden alone made it worse: 5 of 5 runs failed. With both, 16 of 16 passed. |
| Slow clients' rows in no budget | `RowPipeline` held six wide rows and their buffers for each client. Since slices have 32 KB, it served no narrow rows any more. | It is deleted, and `DeliveryBudget` replaces the limit on shared readers. 300 slow clients of rows of 500 kB finish on 320 MB. |
| Indexes of an `OR` join | Only one table was reserved | One for each distinct key |

## Speed of large joins and exports
With each source's disk capped at 14 MB/s, an export of 1.4 million rows had its first row after 1.7 to 4.5 s, and ended about a second after its slowest scan, at 26 to 28 s. A five-source join took 37.6 s, of which its slowest scan took 36.6; the disks allow about 30.
Both are bound by their sources. The export's range reads took 20 to 27 s where the pages need about 14, probably because the test evicted the device's read-ahead of 8 MB each second. The estimates of these runs were 0.8 to 5 times the actual time, from the noise of the disk probes; that was not examined.

An integer-key join costs the nodes about 350 ns for each input row in memory, of which compilation was 27%, the collector 12%, reading the source's rows 16% and the operators 19%. With spilling it is about 600 ns.
For 2.7 billion rows on 24 such cores that is 40 to 70 s, mostly beside scans of 73 s. The model predicts 96 s, and has no term for the CPU of transfers.

Reusing zstd's contexts, a weak reference from a spilled batch to its original, and fewer calls of `statfs` together address about 8% of a spilling node's samples. No gain was measurable: four runs took 12.8, 13.8, 15.3 and 24.6 s of CPU, against 8.4, 13.4, 15.1 and 15.4 before, and most of them switched to different plans.
