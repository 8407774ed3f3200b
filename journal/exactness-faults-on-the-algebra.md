# Checking the promises after the optimizer and the engine were replaced

The check was written by a model that wrote neither, nor the cluster, as a one-off client apart from
the testbed's fault checker. It ran against `crosswind-testbed up --layout central --sources 5
--scale 0.05 --workload freight`: three nodes, with eight HTTP and six SQL clients in a closed loop,
while one node at a time was paused, killed, partitioned, or partitioned one way.

The queries were lookups, top-N and LIMIT over joins, a recursion over two sources, four-table joins,
windows, and exports of a full join.

| Promise | Check |
|---|---|
| Answers are exact | Rows equal the reference's; under LIMIT without ORDER BY, the right number of its rows |
| An acknowledged query is not lost | Every node reports the same final state; never 404; none takes over 75 s |
| A key gives one ID | Each HTTP submission is repeated at a random node |
| A result reads the same | Each is read again after the faults |
| A refusal has a retry hint | Each 429, 503 and `53000` |
| Estimates are frozen | The final report has the acknowledged estimate, and an actual time |

| Run | Faults | Acknowledged | Answers compared | Takeovers | Violations |
|---|---|---|---|---|---|
| 1 | 4 | 325 | 319 | 5 | 0 |
| 2, after the last fixes | 6 | 533 | 530 | 17 | 0 |

In run 1 one SQL client had a complete answer whose ID ended as `failed`. The guarantees allow that for
a node that is cut off from the leader; the record does not show which fault it fell in.

In run 2 three SQL queries failed with `08006`, "has no reachable server", although the source was up.
That is an explicit error, and allowed if rows had been sent or the coordinator was the node that
was cut off. The record does not show whether either was so.

Not covered: writes at the sources, replicas, disk faults, overlapping faults, overload, and the
accuracy of estimates.
