# Saying why a query was slow

## Problem

The console must answer "the network or the server?" at a glance. Stages run in parallel, so sums of
their times exceed the query's time and name whichever cause has the most stages.

## Decision

Follow the input that finished last, back from the last stage, and give each millisecond of the
query to exactly one cause. The headline is the largest cause and its site.

## What the screenshots showed

The browser test passed before each of these. They were found by looking at a five-region cluster.

| First version | Why it was wrong | Now |
|---|---|---|
| "78% planning, saving and delivery" for a 403 ms query | Everything outside the stages was one remainder, including 62 ms on the way to a remote node. | The dispatch time is the earliest stage start less half that link's round trip. Later gaps are network; saving the result is a cause of its own. |
| "59% network" after six forced plan switches | The time before the final plan's first stage counted as a gap. | Time up to the last switch before a stage belongs to replaced plans. |
| A link capped at 3 Mbit/s was green | Links were compared only with their own best value since the page opened. | They are also compared with the median link. |

The dispatch time is an estimate, because a report does not record when planning ended.

## Text stays text

The console has no framework and builds elements from text nodes. Its content security policy
requires Trusted Types and defines none, so an assignment to `innerHTML` throws instead of relying on
review. Cross-site requests are recognized by `Origin` and `Sec-Fetch-Site`. Requiring a JSON content
type or a token would also work, but would break `curl -d`.

## One selection, updated in place

The first console kept the running query in the editor and the selected one in the URL. Six faults
followed from that, such as one query's rows under another's report and a disabled Cancel after a
reload. Every panel now follows the URL's query.

Rebuilding the lists each second dropped focus and clicks. Skipping unchanged data did not help,
because a running query changes every second. A keyed update of 50 lines now changes only what
differs; a framework would need a build step or a Trusted Types policy.

Comparing a link with its own history and with the other links made its color depend on when the
page was opened. Colors now use fixed thresholds, and a bandwidth older than 30 s is gray and shows
its age. Elapsed time comes from the node, because a browser's clock can be minutes off.
