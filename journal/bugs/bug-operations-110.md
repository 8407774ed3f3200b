# operations-110: small results waited for a congested peer beside an idle one

**Found by** an independent test of the fix for bug-history-80.md, which caused it.

**Symptom.** With the nearest peer at 1 Mbit/s, HTTP queries of 6,000 rows took up to 17.5 s.

**Cause.** Only a chunk's timeout leads to the next peer, and that timeout now grew with the congested peer's queue.

**Fix.** The timeout counts other uploads only from the second round on, or if there is one peer.

**Test.** `ResultReplicatorTest.triesEveryPeerBeforeWaitingForOtherUploads` failed without the fix. In the finder's two cases, none of 72 queries was late, and the slowest took 6.3 s.

**Cost.** If all peers are congested, a result's first round is wasted.
