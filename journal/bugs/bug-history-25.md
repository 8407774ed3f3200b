# history-25: nothing expired while the leadership kept moving

**Found by** an independent check of clients' records under faults.

**How it showed.** Reports and keys were still there after 900 s, with a retention of 1 s.

**Cause.** Each leader started the minute of the log's clock again.

**Fix.** Every voter counts it from the last advance that it applied.

**Test.** `ClusterTest.advancesTheLogClockAlthoughNoLeaderLastsAMinute`.

**Cost.** None.
