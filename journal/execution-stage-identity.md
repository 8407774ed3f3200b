# Execution: one mechanism for switches, retries and chunks

## Problem
Three features must each avoid redoing work and must never mix snapshots: a plan switch, a retry after a failure, and the chunks of
a long scan. Built separately, each needs its own proof that no row is dropped or repeated, and their combinations need more.

## Options
These were compared on paper, before any code existed; only the last was built, so there are no timings for the others.

1. **Finished stages as new leaves of the logical plan** (Spark AQE, QuerySplit). The optimizer must match a materialized result
   to a piece of the logical query, under every rewrite. A reduced scan is not the table, so each leaf needs a description of which
   rows it lacks. That is view matching, and a mistake in it is a wrong answer.
2. **Stage-level retry, apart from replanning** (Trino's fault-tolerant mode). It needs a second rule for descendants that consumed
   part of a failed stage, and a third for moving to a replica.
3. **Content-addressed stages.** ID = hash(site, operation, input IDs). The optimizer always plans the whole query. A plan is valid
   by itself, whatever ran before, and reuse is a lookup by ID.

## Decision
Option 3. Exactness no longer depends on the history of an execution: each plan is a complete, valid plan, and each ID in it was
evaluated once. A retry is a replan with one site's generation increased.

The cost: reuse is syntactic. A finished stage is reused only if the search produces the same stage again, so the optimizer must
keep the running plan's stages among its candidates.

## What the first draft got wrong
- **Stage IDs on the wire.** A stage that is cancelled by one switch and needed by the next has the same ID, but a second run may
  order or split its rows differently, and its chunks would be merged with those of the first run. Runs and streams now have
  numbers that an execution never reuses. For the same reason a transfer is paused, never restarted.
- **Keeping finished descendants.** Reports are unordered, so the coordinator can see a consumer as finished and its producer as
  running. If it cancels and later repeats the producer, one plan holds rows from two evaluations. Discarding a stage now discards
  its descendants, finished or not.
- **Holding snapshots for possible replans.** Sources come first, so a snapshot is released when its last assigned stage ends. A
  candidate that needs another stage there is bound to the next generation and is costed as redoing that source's work.

## Control messages
An assignment is the whole desired state of one node, with a version; a report is a delta, with a full report every 2 s. Either may
be lost, repeated or overtaken. Commands (start, cancel) would need an ordered, reliable channel, and a relay or a reconnect breaks order.
