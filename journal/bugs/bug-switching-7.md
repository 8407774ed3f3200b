# switching-7, K24: a transfer over a very slow link was restarted

**Found by** an independent test of plan switches.

**How it showed.** At 60 kbit/s, ten recoveries and no row in 120 s.

**Cause.** Two. Only whole chunks counted as progress, with a timeout of 15 s. And the link's queue holds under three packets, so the transfer pushes the control connections into TCP's backoff, and the nodes count each other as failed.

**Fix.** A chunk is not stalled while its first link delivers bytes, or for two minutes after it. While heartbeats are overdue, the receiver counts each part of a frame as one, and acknowledges it on the same connection, which tells the sender that the process is running.

**Failed attempt.** Counting the bytes only at the receiver delayed the first failover from 32 to 51 s. The sender had only TCP's acknowledgements, which a paused process sends too.

**Test.** `ReliableStreamTest.waitsLongerForAChunkWhileItsLinkDeliversBytes`, `CongestedLinkTest.keepsAPeerReachableWhileItReceivesATransfer`. The original case at 60 kbit/s now finishes.

**Cost.** A stream that is lost behind a working first link is retried after two minutes instead of 15 s. On such a link, a paused sender counts as alive until its kernel has sent what it had buffered.

## A third cause

**How it showed.** A later run of the case had no row in 120 s. So had 1 of 6 more, and in two others a control connection closed.

**Cause.** The transfer keeps the link's other connections in loss recovery, until the kernel ends one at its `TCP_USER_TIMEOUT` of 30 s (`TcpExtTCPAbortOnTimeout`).
That discards the chunks in transit, and the new connections' warm-up fills the link. The relay switch is harmless: every run that finishes has it too.

**Fix.** While a transfer stands for a link's heartbeats, and for 30 s after, that timeout is two minutes. The case then held in 9 of 9 runs, with no disconnection.

**Test.** `CongestedLinkTest` now blocks the control connection for over 30 s during a transfer.

**Cost.** A single connection that is dropped silently beside such a transfer can take two minutes to be replaced.
