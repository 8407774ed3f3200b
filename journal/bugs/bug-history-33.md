# history-33: a query stopped adapting after the loss of an unneeded node

**Found by** an independent check of the fixes under faults.

**Symptom.** A stalled statement was never hedged after another node's restart.

**Cause.** The fix of history-1 ruled out every switch while a node was lost.

**Fix.** Only plans that would use that node, or rows that have not left it, are ruled out. The first fix covered only reviews; late
binding now follows the same rule.

**Test.** `StageGraphTest.otherPlanNeedsANodeOnlyForRowsThatHaveNotArrivedWhereItReadsThem`, and `LateBindingTest`, which
failed without the second part.

**Cost.** Not measured; none is expected.
