# operations-100: a returning gateway's old schema replaced the newer one on every node

**Found by** an independent test of the operator's procedures.

**How it showed.** A source was migrated while its gateway was stopped. That node returned while the source was down. All nodes then had the old columns and types, and skipped a partition by a dropped constraint.

**Cause.** States had no order. A new gateway preferred its own cache, and the other nodes stored whatever it published.

**Fix.** Each import has a number above all that its gateway knows, and above those of earlier gateway epochs. A gateway recovers the highest, and no node replaces its schema with a lower one.
A node that starts later sends its number, and the gateway then recovers its state and tries to import again. That also covers a new query log, whose epochs restart. The cache's format is now version 6.
Earlier files are read with number 0, so they have no order among themselves until the first import.

**Test.** `ReturningGatewayTest`, which failed without the fix.

**Cost.** Such a late node waits for one attempt to import. Not measured.
