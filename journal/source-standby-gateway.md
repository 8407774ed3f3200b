# A standby gateway that is logged in

## Problem
A paused or isolated gateway cost a lookup 5 s: 2.5 s until it counted as down, 2 s for its successor's
logins (18 round trips of 110 ms), and the retry. A killed one cost the logins. Every move also ended
the old gateway's snapshots, so a server's return could fail a SQL query that had sent a row.

## Options
Only the last was built.

| Option | Verdict |
|---|---|
| Fewer round trips in a login | TCP, TLS and SCRAM alone take six. |
| A standby that fences on promotion | Fast, but then a wrong suspicion fails queries, so detection would have to stay slow. |
| The standby as one more session of the budget | Equal shares would halve the gateway's connections. |
| Standbys in the replicated gateway table | A commit for each change, and a new stored format, for something that is only a hint. |
| **Sessions that change their role, share one limit, and fence late** | Chosen. |

## Mechanism
- `StandbyPlanner` runs the leader's `GatewayPlanner` on every node, without the current gateway. The
  node that it picks logs in, and gossips that it is connected. A failover prefers such a node.
- Promotion and demotion keep the session. A demoted gateway finishes its leases, and usually is the
  next standby, so a wrong suspicion and the move back need no login.
- The ledger recognizes other nodes' claims on the same source by their tags. A gateway takes the
  source's limit minus those claims, and always leaves the standby's 4 free. So a successor has 3
  workers until its predecessor has shrunk or is fenced, and a partition cannot double the load.
- A gateway fences a node only when that is down and no longer awaited, or does not report a session.
  A fence does nothing once a higher epoch is connected: otherwise an isolated gateway would end its
  successor's idle workers, whose names still have the standby's epoch 0.
- A node that rejoins sees few others at first, and logged in for sources all over the world. A new
  standby role now needs a leader and a view that has not changed for 0.7 s.

## Costs and limits
- 4 more idle connections for each source. With a configured `max_connections` they come out of it.
- On a shared server the standbys' connections are set aside before the rest is divided, and the ledger counts a source's
  sessions as one claim. It recognizes them by their tags: a source's name would not fit in the 63 bytes of `application_name`.
- Budgets under 12 have no standby, because its 2 connections would cost a fifth or more of the workers at all times, to save 2 s of a
  failure. Replicas have none, because a suspicion already moves their queries to another copy. Poolers have an unknown size.
- Spreading a region of more than 4 servers over links of up to 1.5 times the shortest was not measured.
- The standby also holds [long queries' snapshots](execution-checkpoints.md).

## Outages and late answers
- A query for a crashed source waited up to 10 s. For a while, an outage that every node confirmed counted as
  lasting after 2 s. That was withdrawn: a restart looks the same from every node, takes 3 to 10 s with a
  shutdown checkpoint, and failed queries that 0.3.0 delayed. A source is known to be down after 10 s.
- A query that has run for 15 s retries for as long as it has run.
- A longer control timeout for everyone would delay each cut link's errors. It is extended only while
  queries wait, and a new TCP connection is accepted but not answered either.

The measurements are in [the entry on detection](cluster-failure-detection.md#measurements).
