# Load and source count on separate machines

## What limits a burst of 1,000

The earlier answer was the coordinators' CPU ([scale-bursts.md](scale-bursts.md)). On `7790a79`, 15 nodes, a burst of 1,000
`customer_claims` still took 5.4 s, so each machine's CPU was sampled every second and the stage reports were summed by site.

| Where | Observed |
|---|---|
| Coordinators | 55 to 80% busy for two seconds; stages started 25 to 120 ms after arrival |
| The `support` source, which every query reads | Its stages were queued for 2.3 s at the median and 4.4 s at p95 |
| 30 shipment sources | No queue |

One core at that source completes about 200 such statements a second. More nodes cannot help: a closed loop of 600 clients
completed 374 queries a second through three coordinators and 293 through all 15, and in both the refusals named `billing`.
A replica or more cores at the shared sources is the remedy, so the sizing guide says that.

The first attempt also measured the test: two regions had 12 sources on 4 cores, and their stages queued for 900 ms while
the other regions' queued for 20. Those machines were replaced by ones with 8 cores.

## Planning over 300 sources

`EXPLAIN` of a join over 299 sources took 112 to 150 ms at the median. The search grouped servers by gateway and speed, which
gave about 50 groups on 15 nodes, and each step compares every group of an input with every group of its consumer. Route
lookups alone were 38% of the profile.

| Option | Verdict |
|---|---|
| A faster route cache | At most 38%, and the time stays quadratic in the nodes. Not built. |
| Fewer evaluations for large fleets | Gives the most expensive queries the worst plans. Not built. |
| **Beyond 12 groups, group by region and speed** | Chosen (`b9305f6`): 83 to 88 ms at the median, with analysis and formatting. The final simulation still sees every server. |

`EXPLAIN` at a client was also a poor measure: 4 ms of it is the round trip, and formatting 300 stages is a tenth of it.
`crosswind_query_planning_seconds` now times planning alone.

## A wrong answer that the run found

The first run with 300 sources, on `44578fe`, returned no rows for 108 of 723 queries. In `9ad2628`, operators had
begun to end as soon as a required input was empty. A partition union's inputs carried the `isRequired` flag of the union's
consumer, so one empty partition ended the union. `cd39e58` limits the flag to SQL stages. The benchmark found it only because it
compares every answer, which is why `measure-throughput` does so too.
