# switching-7, K24: a transfer over a very slow link is restarted (open)

**Found by** an independent test of plan switches.

**How it showed.** At 60 kbit/s, ten recoveries and no row in 120 s.

**Cause.** Two. Only whole chunks counted as progress, with a timeout of 15 s. And the link's queue holds under three packets, so the transfer pushes the control connections into TCP's backoff, and the nodes count each other as failed.

**Fix.** Partial: a chunk is not stalled while its first link delivers bytes, or for two minutes after it. That ended the stall errors, but not the failovers.

**Failed attempt.** The receiver also counted arriving bytes of a message as a heartbeat. In one run each, the first failover came after 51 s instead of 32 s. The sender and the other nodes have only TCP's acknowledgements, which a paused process sends too. It was reverted.

**Test.** `ReliableStreamTest.waitsLongerForAChunkWhileItsLinkDeliversBytes`, `CongestedLinkTest.keepsAPeerReachableWhileItReceivesATransfer`.

**Cost.** A stream that is lost behind a working first link is retried after two minutes instead of 15 s. The second test is expected to fail.
