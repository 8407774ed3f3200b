# clients-63: one cancel request cancelled two statements

**Found by** an independent test of the fix in bug-history-lead-cancel.md, which had caused it.

**How it showed.** A request went through another node, whose inbound packets were lost for 3 s. The first statement ended at once, and the client's
next one got 57014 three seconds later.

**Cause.** The node repeats a request until it is confirmed. Only the confirmation was lost, and the session's node applied each repetition.

**Fix.** A forwarded request has a random ID. A session keeps the last 64, and confirms a repetition without applying it.

**Test.** `CancelRegistryTest.cancelsOnceForEachRequestWhoseConfirmationIsLost`, which failed without the fix.

**Cost.** One more field in that message.
