# durability-24: an export that started during a drain failed

**Found by** an independent test of the fix for operations-15, which caused it.

**How it showed.** 08006 six seconds into the drain.

**Cause.** The server moved as soon as the snapshots from before the drain had closed.

**Fix.** It also stays for later ones that are over a second old, within the 20 s. A result that has not started to leave is withheld while one of its stages is on a draining node, so that stage can run again.

**Test.** `DownloadDrainTest.repeatsAnExportThatStartsDuringItsGatewaysDrainAndOutlastsIt`, `ClusterTest.keepsAServerAtADrainingGatewayUntilItsEarlierSnapshotsEnd`.

**Cost.** A busy gateway takes the whole 20 s to stop, and the first row of such an export is later.
