# K37: a source that is silent for 10 s fails its queries (open)

**Found by** a fault run on starved cores.

**How it showed.** 86 of 4,424 queries failed while sources were up to 190 times slower.

**Cause.** The gateway closes its connections after 10 s without a response. It cannot tell a slow server from a lost link.

**Fix.** None was tried.

**Test.** `OpenSourceBugsTest.statementSurvivesAServerThatRespondsLate`, expected to fail.
