# operations-8: the old machine of a replaced node evicted its replacement

**Found by** an independent test of the operator's procedures.

**How it showed.** Peers alternated between the two, and 46 of 73 queries failed. Both voted under one ID.

**Cause.** Any process with a listed ID was accepted.

**Fix.** A node accepts a new process only after dialing the configured address and finding that process there. A node that waits to be dialed announces itself, so a peer that is still connected to the old machine looks again and disconnects from it.

**Failed attempt.** The first fix dialed only if the greeting named another address or the ID was connected. An old machine whose host name had moved was still accepted while its replacement was unreachable, and an existing connection to it was kept.

**Test.** `TcpExchangeTest.refusesTheOldMachineOfAReplacedNode`, `refusesAProcessThatDoesNotAnswerAtTheAddressThatItClaims` and `disconnectsFromAProcessWhoseAddressHasMovedToAnother`.

**Cost.** The first connection to a process takes up to three more round trips, so a starting voter waits 2 s instead of 1.5 s for missing nodes. A direct link needs both nodes to reach each other's port, as the manual always required. If one address leads to different machines from different nodes, no node can tell.
