# history-120: packet loss restarted a long export's upload again and again

**Found by** an independent test of the fix in bug-history-111.md, which caused it.

**Symptom.** On links of 2 Mbit/s with 2% loss, the upload of a result of 97 MiB restarted from its first byte up to seven times.

**Cause.** One lost keepalive probe closes an idle connection. Any closed connection marked all unacknowledged messages of its link as lost, so the calls of chunks on healthy connections failed.

**Fix.** `LinkMeter` records the connections that carry each message. A closed connection loses only its own messages, unless it is the control connection, which carries all acknowledgements.

**Test.** `TcpExchangeTest.callSurvivesTheCloseOfAConnectionThatCarriesNoPartOfIt`.

**Cost.** One bit set for each unacknowledged message. Idle connections still close after a lost probe, and are dialed again.
