# A full disk failed queries that another node could finish

**A stage on another node.** A spill file's ENOSPC was a permanent 53100, like an exceeded spill
limit, so a SQL query failed although it had sent no row. A stage that fails with 53100 now checks
its node's disk, while its files still exist. If the disk has failed and another node is available,
the error is transient, and the node is already draining when the retry is planned. Making every
ENOSPC transient would repeat a query for 20 s on a node that recovers as soon as the files are freed.

**A result.** The limit of three disks was a limit of three attempts. A takeover raises the attempt
too, and could return the query to the full node, which then failed it. Each node now remembers the
queries that it had no room for, and a handover asks the others (`HandoverHistory`). That replaced
the ring of successors. Recording the nodes in the query log would have changed its format for a rare
path. Five attempts remain the limit.

Tests: `DiskFailuresTest`, `TakeoverTest.earlierAttemptsDoNotCountAsFullDisks`. The first fault needs
a real full file system to appear between two checks of the disk; it was reproduced with a tmpfs.
