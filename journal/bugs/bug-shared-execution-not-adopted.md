# A takeover repeats a shared execution's work (open)

**Found by** an independent tester of faults.

**How it showed.** Three equal HTTP queries shared a scan at a surviving gateway. After their coordinator was killed, they took 24 to 39 s instead of 10 s. The answers were right.

**Cause.** Workers keep an execution for a takeover under one query's ID and attempt. A shared one has none, because that member's handover would take it from the others.

**Attempt.** Only designs; none was built.

| Design | Obstacle |
|---|---|
| The first member's takeover adopts it once the coordinator is down | The others still scan again, beside it, so the source gains nothing. |
| All members move to one node, and adopt it as one group | The group must wait for its members, and admit no other query, which may be newer than the snapshots. Workers need the members' IDs, some of which exist only after the dispatch. |
| Any query that is older than the execution adopts it | That compares wall clocks, and needs the sharing key at the workers. |

The second is the fix. A mistake in it is a stale answer, whereas the fault costs time.

**Test.** `SharedQueryTest.takeoverAdoptsTheStagesOfASharedExecution`, expected to fail.
