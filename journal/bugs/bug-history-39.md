# history-39: a takeover read a later definition of a configured view

**Found by** an independent check of clients' records under faults.

**How it showed.** The operator edited a view in the configuration while an HTTP query read it. After its coordinator's crash, the query returned the new definition's rows.

**Cause.** A query carried the definitions of saved views only.

**Fix.** It carries those of configured views too, each after its inputs. Two gaps followed (bug-operations-63.md).

For the mapping of a logical table, see bug-takeover-mapping.md.

**Test.** `RedefinedRelationTest.takeoverReadsTheDefinitionOfTheSubmission`, which failed without the fix.

**Cost.** The log holds those definitions until an HTTP query ends.
