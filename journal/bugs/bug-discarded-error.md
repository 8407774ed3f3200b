# discarded-error: a stage's error reached the client as 57014

**Found by** the generator of `special-values.sql`, once in 1,153 executions on five nodes.

**How it showed.** A query that fails with 22008 in PostgreSQL failed with 57014, "the intermediate result was discarded". That error is not
retried, so it could also fail a query whose retry would have succeeded.

**Cause.** A failed execution cancels its reader with the cause, and then closes its spools. A reader between its check of the token and its read
saw the closed spool's error.

**Fix.** `ResultReader` checks the token again after any error.

**Test.** `StageErrorTest` runs 1,800 failing queries on 12 connections. It depends on a race, and failed in its one run without the fix.

**Cost.** None.
