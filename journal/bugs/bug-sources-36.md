# sources-36: queries deadlocked at standbys that refuse connections

**Found by** an independent test of the source connectors.

**How it showed.** Two standbys granted 6 connections, and `max_connections` was 20. Twelve joins across them, and every later query, hung until their timeout.

**Cause.** The reserve and the sharing of held transactions followed the configured limit, so the transactions took every real connection before either applied.

**Fix.** For 30 s after a connection attempt has failed, the limits follow the connections that exist. If more transactions were granted before that, and none ends for 2 s, the newest lose their snapshots, and their queries retry. A server that grants only one worker still lets one transaction hold it.

**Test.** `StandbyTest.transactionsLeaveAWorkerIfTheServerRefusesConnections`, which failed without the fix.

**Cost.** Those retries.
