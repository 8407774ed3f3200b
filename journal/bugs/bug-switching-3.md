# switching-3, switching-8, K22, K60: statements outlived their use during a hedge

**Found by** a test that failed now and then (K22, K60); an independent test of plan switches confirmed the cause.

**Symptom.** A hedged statement and its hedge ran on after an empty input had made them unnecessary (switching-3). A hedge also
ran on after the original had finished, while another source had work left (switching-8).

**Cause.** Cancellation was off during a hedge, and the race compared only the predicted ends of whole plans.

**Fix.** Stages that neither plan needs are cancelled during a hedge. The hedge loses as soon as the running plan no longer waits
for the first server.

**Test.** `StalledSourceTest.emptyInputCancelsHedgedStatementAtBothServers` and
`hedgeEndsWithTheOriginalStatement`.

**Cost.** Not measured; none is expected.
