# history-73: a query of whole rows switches to an edited `tables` entry (open)

**Found by** an independent test of the fix of history-60, in one run.

**How it showed.** An entry was edited while queries of its whole rows ran. They returned the new entry's rows.

**Cause.** From the code: a changed row type restarts the query, and a restart on its first coordinator reads the current entry.

**Not fixed.** No fix was attempted.

**Test.** None.
