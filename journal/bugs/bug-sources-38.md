# sources-38: queries failed while a nearer replica had not replayed a migration

**Found by** an independent test of the source connectors.

**How it showed.** With a raised lag limit, queries after an `ADD COLUMN` ran for 40 s and failed with 40001, although the primary was healthy.

**Cause.** The replica's old definition made the query refresh the schema from the primary, and the new plan chose the replica again.

**Fix.** A replica whose definition differs is excluded for that execution, if another server is reachable. The schema is refreshed once the primary, or the last server, differs too.

**Test.** `LaggingReplicaTest`, which failed without the fix.

**Cost.** The first query after a migration may try each server before it refreshes the schema.
