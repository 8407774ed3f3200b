# K37: a source that is silent for 10 s fails its queries (open)

**Found by** a fault run on starved cores.

**How it showed.** 86 of 4,424 queries failed while sources were up to 190 times slower.

**Cause.** The gateway closes its connections after 10 s without a response. It cannot tell a slow server from a lost link.

**Fix.** None was built, since it would break two other promises: that a gateway closes a silent server's connections after 10 s, and that the server ends them after 15 s. The second releases the snapshots of a lost gateway, so a gateway that waited longer would find its snapshots gone. The queries end with an explicit error, or use another copy.

**Test.** `OpenSourceBugsTest.statementSurvivesAServerThatRespondsLate`, expected to fail.
