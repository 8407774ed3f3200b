# Plans avoided a recovered path from a server for 44 s

**Found by** a test of the link estimates.

**Cause.** The probes of a server that paces its packets cannot refute a low rate. After its retention of 10 s, plans saw the filter's median, which needs over 30 s to return to the baseline.

**Fix.** Once the retention has ended, and no sample has confirmed the low rate for 10 s, plans see the baseline. The filter is unchanged.

**Cost.** A path that is still congested is tried again up to 24 s earlier. Each confirmation doubles the retention, so a path that was slow for a minute is still avoided for about as long. This was not measured on a cluster.

**Test.** `ResultSamplerTest.keepsALowRateForFourSecondsAndForgetsItInTenMore`, which was an expected failure.
