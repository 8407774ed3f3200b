# durability-20: large pages were unreadable over a slow link

**Found by** an independent test of durability.

**How it showed.** 503 for a page of 16 MB at 3 Mbit/s.

**Cause.** The timeout was 20 s for any page.

**Fix.** It grows with the page, by the 50 kB/s that uploads allow. That made a download wait for minutes at a node that was cut off, because it went on to ask peers that it already knew to be unreachable. Those are now skipped (`asksNoNodeThatHasBecomeUnreachableDuringARead`).

**Test.** `ReplicatedResultStoreTest.allowsALargePageTheTimeThatASlowLinkNeeds`.

**Cost.** A reply that a live node loses is awaited for longer.
