# K46, K47: switches repeat finished work (open)

**Found by** the benchmark, and a review of the scan schedule.

**How it showed.** Switches abandoned up to 35% of the sources' time in the central layout (K46). A dropped scan loses its finished page ranges, and a killed gateway's scans run again (K47).

**Cause.** A scan is one stage, and its snapshot can neither move to another server nor outlive its gateway.

**Fix.** The mistakes behind repeated statements are fixed (bug-switching-6.md, bug-switching-12.md). Rows of two snapshots cannot be
combined, so a scan that moves must start again. Keeping a dropped scan's pages needs a new kind of switch.

**Test.** `OpenPlannerBugsTest.switchHalfwayThroughAScanDiscardsAtMostFivePercentOfIt`, expected to fail. In the simulator, it discards 9.8 of 20 s. The simulator's regional workload under shifting conditions abandoned no source work in 327 queries. No test covers the killed gateway; `recovery` measures it.
