# clients-105: writes of a temporary table failed while a changed domain was installed

**Found by** an independent test of recent fixes.

**How it showed.** With `ALTER DOMAIN ... ADD CHECK` at the source every 2 s, about 25 of 6,000 statements failed with XX000, 42704 or 42501. No invalid value was stored.

**Cause.** `TypeInstaller` drops the domain, creates it and sets its owner and default in separate transactions, and a write does not hold the schema lock.

**Fix.** A write waits for a running change of types. If one starts meanwhile, the write discards its outcome and runs again, within its timeout.
It takes no lock, so a slow write does not delay the change.
A prepared write kept the old OID of its parameter's type, and failed with XX000 from then on. It now follows the type's name.

**Test.** `TemporaryTableTypesTest.writeSurvivesAConcurrentChangeOfItsDomain`, which failed intermittently without the fix, and `preparedWriteSurvivesAChangeOfItsParameterDomain`, which always did.

**Cost.** A change of any imported type repeats each running write, also one that does not use the type.
