# cache-hit-admission: HTTP cache hits overloaded the link of their second copies

**Found by** an independent test of limits.

**How it showed.** 25 hits a second of a 900 kB result were all accepted on a link of 20 Mbit/s. About 300 of 400 were unfinished after 40 s, and 74 failed with `57P03`.

**Cause.** Only the members of a shared execution were admitted by their delivery. A hit was counted, but charged nothing.

**Fix.** `QueryGroups` admits both, a hit by its known size, and a hit's estimate includes its copy and the wait for it. The same load now has 81 answers and 319 refusals, and no late query.

**Test.** `ArrivalAdmissionTest.refusesACacheHitWhoseDeliveryWouldWaitTooLong`, over SQL.

**What remains.** A restart or takeover is still not charged for its second copy.
