# exactness-8: prepared statements failed after the private PostgreSQL restarted

An independent test of exactness found it. A parameter of an imported type gave "cache lookup failed" at each
execution.

**Cause.** The statement kept the type's old OID.

**Fix.** Bind resolves such types by name again. Since bug-K12.md, a type keeps its OID across restarts, so a driver may cache it.

**Test.** `LongSessionTest#executesPreparedStatementAfterItsParameterTypeGotAnotherOid` and `#acceptsTypeOidThatDriverCachedBeforeRestart`.

**Cost.** Two local round trips for each parameter of an imported type.
