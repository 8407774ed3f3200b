# history-43: a transaction could not reverse the dependency of two views

**Found by** an independent check of clients' records under faults.

**How it showed.** After dropping two views and creating them with the dependency reversed, a query in the same transaction failed with 42P01.

**Cause.** `SchemaOverlay` ordered the views by both their old and their new inputs, which formed a cycle.

**Fix.** The installed inputs count only for a view whose definition is unchanged.

**Test.** `ViewRecoveryTest.reversesTheDependencyOfTwoViewsInOneTransaction`, which failed without the fix.

**Cost.** None.
