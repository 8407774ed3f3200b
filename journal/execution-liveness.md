# What bounds a stuck query

## Problem
Holds, barriers, backpressure and races each wait for another component, and the only bound on a mistake among them was the timeout of an hour. [One stall](bugs/bug-exactness-40.md) left nothing in the log. A thread that died left its query waiting too.

## Threads
`QueryThreads.startThread` needs a handler for any `Throwable`. A stage or transfer fails its stage. An assignment or a reporter has no stage, so its worker sends a report with the failure. A failure while the final report is built publishes the outcome without statistics, because a SQL client may already know it.

## The invariant
An unfinished plan has a needed stage that runs or queues, or a finished stage with rows to transfer. A wrong alarm fails a query that has sent rows, so the rule is about states and never about speed.

| Option | Verdict |
|---|---|
| No new row for 10 s | Not built. A slow view, a lock and a long queue look the same. |
| No active stage for 10 s of the clock | Not built. A paused or starved node wakes with an old graph. |
| **No active stage at 11 checks in a row, a second or more apart** | Chosen. A check counts only if every worker has reported on its newest assignment within 3 s. A report also restarts the count if a stage still awaits its thread or the private PostgreSQL. |

The coordinator logs the graph and ends the execution with a transient error. The query starts again in a new one, which has none of the old state, unless a row has reached a SQL client.

Two kinds of stall remain unseen. Once a node drops rows, a waiting stage may be paused for a slow client or link, so the check is off. And a wait inside a gateway counts as queued or running.

## A retry's search
| Option | Verdict |
|---|---|
| A future that each safe point polls | Not built. Reports would change the graph under the search, and each further failure would discard it. |
| **The reports' thread searches outside the monitor** | Chosen. Reports wait in the mailbox as before, so the graph stands still. Only a reader that would pin the plan waits. |

A query's report shows no new progress during the search. No cost was measured.
