# exactness-7: savepoints exhausted the heap

An independent test of exactness found it. One session with long savepoint names ended the node.

**Cause.** Names were not truncated, and only the tables of a savepoint were charged.

**Fix.** Names are truncated to 63 bytes, and savepoints and their parameters count against the user's memory.

**Test.** `LongSessionTest#chargesParametersThatSavepointsRetain`, `SessionEquivalenceTest#matchesPostgres`.

**Cost.** None.
