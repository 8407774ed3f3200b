# 200 unpruned queries over 1,000 databases are accepted and run late

**Open.** Found by an independent test of the limits, on 32 cores.

**How it showed.** Three nodes read 1,000 databases on 40 servers, without a fault. One query over all of them took about 1 s. In two bursts of 200, 129 and 148 were accepted and correct, with medians of 20 to 30 s and a maximum of 41 s, against a `max_queue_ms` of 10 s.
Refusals took up to 32 s, and another user's lookup up to 12 s.

**A wrong guess.** The first bursts also stopped the query log for 30 s. That was the harness: the simulated WAN shared saturated cores, and round trips reached 1.4 s. With its own cores, the outage was gone.

**Cause.** Not traced.

**Fix.** None was tried.

**Test.** None; it needs 32 cores.
