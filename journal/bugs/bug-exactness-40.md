# exactness-40: a small join stalled under forced plan switches (open)

**Found by** the general generator, seed 9005, on 4bafe0d3.

**How it showed.** A join of four tables of at most 22 rows reached the timeout of 30 s, once. PostgreSQL needs 2 ms.

```sql
SET TimeZone = 'America/New_York'; SET crosswind.force_switches = 'on'; SET crosswind.random_plan_seed = '256344'; 
SELECT 0 AS c0, NULL::integer AS c1, NULL::text AS c2, trim_scale(avg(CAST('Infinity' AS numeric))) AS c3 FROM t7 a0 LEFT JOIN t9 a1 USING (k, region) AS a2 JOIN t2 a3 ON (a0.k <> a3.k) JOIN t2 a4 ON (a0.k = a4.k) GROUP BY a4.id ORDER BY 1 NULLS FIRST, 2 DESC, 3, 4 LIMIT 1;
```

It was among the first queries of a new node on saturated cores. It switched plans six times, was retried after 14 s because "the snapshot of source s3 has
been released", and logged nothing for 16 s more while other queries finished.

**Cause.** Unknown.

**Attempts.** On the same schema, 200 executions with these settings on 8 connections took at most 5.1 s, and 900 with other plan seeds on 10 connections at most 4.1 s.
Three more runs of the seed's first 40 queries on new nodes had no timeout.

A reading of the coordinator's and the worker's switch, retry and cancellation paths found no lost wake-up. Seeds 9100 to 9110 had no timeout. Seed 9111
(`--layout single_node --queries 700 --variant forced_switches`, at low priority on saturated cores) had three. They were slow plans, not stalls: see bug-exactness-seed-9111.md.

A second reading, of cancelled stages that a later plan needs, reused streams, skipped assignments and operator slots, found none either. Two paths are silent and long enough, but neither was shown to be the cause: a retry whose search finds a source unreachable repeats for 20 s, and forced reviews search without a budget, at about 2 s each on that node.
If the cause is a stall of the protocol, [the coordinator](../execution-liveness.md) now logs its graph and retries after 10 s.

**Test.** `ForcedSwitchStallTest` runs the query on 8 connections of a new node, as an `@IntermittentFailure`. It has not stalled so far.
