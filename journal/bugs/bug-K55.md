# K55: control traffic would exceed 5% of a congested link (open)

**Found by** a computation from a run with 60 sources at 30,000 queries an hour.

**How it showed.** Control traffic was 1.5% of 200 Mbit/s, which is 12 to 30% of that run's congested links.

**Cause.** A query's control messages do not shrink on a slow link.

**Fix.** None was tried.

**Test.** `OpenOverloadBugsTest.controlTrafficOverSixtySourcesFitsACongestedLink`, on two nodes. With its bursts that run had 60,000 queries an hour, so 5% of 10 Mbit/s allows 3.75 kB a query. A query of all 60 sources sends 4.3 to 5.9 kB.

Without the bursts the limit is 7.5 kB, which no small cluster exceeded. A query of six sources sends 1.7 kB.
