# history-1: a query hung after the loss of a node that it no longer needed

**Found by** an independent check of clients' records under faults.

**Symptom.** Every stage had finished, and a result over 1 MiB was never delivered.

**Cause.** One flag meant both that a node was lost and that a retry was due. Without a retry nothing cleared it, and the reader,
held statements and cancellations all waited for it.

**Fix.** They wait only for a retry. The lost node rules out plans that would read rows that only it held; see history-33. Assignments are sent although the plan lists that node's finished stages.

**Test.** `StageFailureTest.resultIsDeliveredAfterLossOfNodeThatHasSentItsRows`.

**Cost.** Not measured; none is expected.
