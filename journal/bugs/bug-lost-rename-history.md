# The record of renames was lost with a cache or a replaced gateway

**Found by** an independent test of the operator's tools.

**How it showed.** After `RENAME email TO old_email; ADD email`, a masked user read the old values, and a saved view read the new column.

| Trigger | Cause | Fix |
|---|---|---|
| Every node starts without `catalog/`, which the manual called rebuildable | The record is part of the cached schema. | Schemas are stored in `catalog-bindings/schemas/`. |
| A gateway starts with an empty disk, and its peers' schemas need over 3 s on its link | It took the timeout for "no schema", and its first import then replaced the record on every node. | A gateway without a schema waits for each reachable peer, in four attempts of 30 to 240 s. |

**Cost.** Such a gateway imports a source only after those transfers.

**Open.** The record is replaced, not merged. It is still lost if an empty gateway imports while it reaches no node that has it. A gateway with an old schema waits only 3 s, and then records the renames since that schema. Neither was run.

**Tests.** `ReturningGatewayTest.keepsTheRecordOfRenamesWithoutTheCacheDirectory` and `keepsTheRecordOfRenamesIfAnEmptyGatewayGetsItLate`.
