# 200 unpruned queries over 1,000 databases stall the cluster

**Open.** Found by an independent test of the limits, on 32 cores.

**How it showed.** Three nodes read 1,000 databases on 40 servers, without a fault. One query over all of them took 0.5 to 1 s, and 20 at once about 10 s. Of 200, the median took 62 to 65 s, and 15 and 48 acknowledged ones had no answer after 70 s.
Refusals took up to 51 s, and another user's lookup got `57P03` for 30 s. No row was wrong, and no ID was lost.

**Cause, in part.** The log's replication lagged: after 35 s the leader had 8 MB and both followers 4 MB. Two suspects are final reports, which keep all 1,000 snapshots (`Reports.shrinkSummary`), and urgent assignments that overtake the log's traffic (`Dispatcher`). Admission charges neither.
The simulated WAN shared the sources' saturated cores, and round trips rose from under 85 ms to 860 ms, so the harness is not ruled out.

**Fix.** None was tried.

**Test.** None; it needs 32 cores.
