# operations-51: a mapped column's type narrowed during a lock

**Found by** an independent test of the catalog's fixes.

**Symptom.** `amount / 10` became an integer division while a migration held its lock at another source.

**Cause.** A new definition voided the expression's description, and the lock prevented the next.

**Fix.** An expression keeps its last described type until it is described again.

**Test.** `StaleCatalogTest.mappedColumnKeepsItsTypeDuringAMigrationsLock`.

**Cost.** Not measured; none is expected.
