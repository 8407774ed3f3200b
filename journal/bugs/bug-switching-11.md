# switching-11: route changes were not reported

**Found by** an independent test of plan switches.

**Symptom.** A transfer that began on a relay, returned to its link and left it again had no switch.

**Cause.** Only the first change away from a stream's first route was recorded.

**Fix.** The coordinator also follows the route of the latest chunk, and records each change that agrees with the link's failure
or return. Repeated changes on a link that is only slow still count once.

**Test.** `LinkOutageTrackerTest`.

**Cost.** Not measured; none is expected.
