# A gateway that was cut off without a quorum failed its queries

**Found by** a run of the fault checker with faults of up to 40 s.

**Symptom.** With one voter down and another isolated, four of the latter's HTTP queries failed with 08001 after 12 to 16 s. Their sources were healthy.

**Cause.** A gateway cannot tell its own isolation from a source's outage, and gives up after 10 s. Only a quorum replaces it earlier.

**Fix.** Without a quorum, 08001 is retried, like the loss of a gateway (bug-history-44.md). The retries continue for their 20 s after the quorum has returned: in a second run, one query failed in the attempt that spanned that moment.

**Test.** `QuorumLossTest.queryOutlastsTheConnectionFailuresOfAGatewayThatNoQuorumCanReplace`, which failed without the fix.

**Cost.** Without a quorum, a running query of a source that is down waits until its timeout.
