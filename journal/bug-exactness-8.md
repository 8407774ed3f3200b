# exactness-8: prepared statements failed after the private PostgreSQL restarted

An independent test of exactness found it. A parameter of an imported type gave "cache lookup failed" at each
execution.

**Cause.** The statement kept the type's old OID.

**Fix.** Bind resolves such types by name again. A driver that has cached the OID itself, and declares it in a
new statement, must still reconnect.

**Test.** `LongSessionTest#executesPreparedStatementAfterItsParameterTypeGotAnotherOid`.

**Cost.** Two local round trips for each parameter of an imported type.
