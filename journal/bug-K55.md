# K55: control traffic would exceed 5% of a congested link (open, unconfirmed)

**Found by** a computation from a run with 60 sources at 30,000 queries an hour.

**How it showed.** Control traffic was 1.5% of 200 Mbit/s, which is 12 to 30% of that run's congested links.

**Cause.** A query's control messages do not shrink on a slow link.

**Fix.** None was tried.

**Test.** None. With two nodes and queries over 12 remote sources, the control bytes of that rate stayed under 5% of 10 Mbit/s in each direction, so a small cluster does not show it. Nor did a join of 40 partitions: 3.3 kB of control bytes a query, against a limit of 7.5 kB.
