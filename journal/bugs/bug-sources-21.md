# sources-21: a function caught the lock timeout and returned a wrong value

**Found by** an independent test of the source connectors.

**How it showed.** A view's sum was 50 instead of 550 while a table that its function reads was locked for 7 s.

**Cause.** `EXCEPTION WHEN OTHERS` catches the 55P03 of our `lock_timeout`.

**Fix.** A statement that reads a view or policy has no `lock_timeout`. `StatementMonitor` ends it from outside after the same 5 s. The first version also ended a function that waits for an advisory lock under its own `SET lock_timeout`, which had worked; such waits are exempt if the database has such a function.

**Test.** `SourceChangeTest.functionCannotCatchTheLockTimeout`.

**Cost.** The wait can be 0.2 s and a round trip longer.
