# operations-8: the old machine of a replaced node evicted its replacement

**Found by** an independent test of the operator's procedures.

**How it showed.** Peers alternated between the two, and 46 of 73 queries failed. Both voted under one ID.

**Cause.** Any process with a listed ID was accepted.

**Fix.** A greeting names the sender's own address. If that differs from the configuration, or another process with the ID is connected, the receiver dials the configured address and accepts only the process that answers there. Comparing addresses alone would refuse nodes behind a proxy. This also keeps the two processes from forming two majorities, unless both have the same address and the receiver is cut off from the new one.

**Test.** `TcpExchangeTest.refusesTheOldMachineOfAReplacedNode`.

**Cost.** A node whose address differs between files connects one retry later.
