# A gateway that returned from a pause failed queries for good

**Found by** a run of the fault checker with faults of up to 40 s.

**Symptom.** In the second after a pause of 33 s, three new queries failed with 08001, although their sources had working gateways.

**Cause.** The node still took itself for the gateway, and was fenced. Its 33 s of silence counted as a lasting outage of the source, in which a query makes one attempt.

**Fix.** Being fenced is never a lasting outage, so the query retries at the successor.

**Test.** `SourceGatewayTest.errorOfAFencedGatewayNeverBecomesPermanent`, which failed without the fix.

**Cost.** None.
