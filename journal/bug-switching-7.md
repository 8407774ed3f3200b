# switching-7, K24: a transfer over a very slow link was restarted

**Found by** an independent test of plan switches.

**How it showed.** At 60 kbit/s, ten recoveries and no row in 120 s.

**Cause.** Two. Only whole chunks counted as progress, with a timeout of 15 s. And the link's queue holds under three packets, so the transfer pushes the control connections into TCP's backoff, and the nodes count each other as failed.

**Fix.** A chunk is not stalled while its first link delivers bytes, or for two minutes after it. While heartbeats are overdue, the receiver counts each part of a frame as one, and acknowledges it on the same connection, which tells the sender that the process is running.

**Failed attempt.** Counting the bytes only at the receiver delayed the first failover from 32 to 51 s. The sender had only TCP's acknowledgements, which a paused process sends too.

**Test.** `ReliableStreamTest.waitsLongerForAChunkWhileItsLinkDeliversBytes`, `CongestedLinkTest.keepsAPeerReachableWhileItReceivesATransfer`. The original case at 60 kbit/s now finishes.

**Cost.** A stream that is lost behind a working first link is retried after two minutes instead of 15 s. On such a link, a paused sender counts as alive until its kernel has sent what it had buffered.
