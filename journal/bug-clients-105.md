# clients-105: writes of a temporary table fail while a changed domain is installed (open)

**Found by** an independent test of recent fixes.

**How it showed.** With `ALTER DOMAIN ... ADD CHECK` at the source every 2 s, about 25 of 6,000 statements failed with XX000, 42704 or 42501. No invalid value was stored.

**Cause.** `TypeInstaller` drops the domain, creates it and sets its owner in separate transactions, and a write does not hold the schema lock.

**Open.** No fix was attempted. With that lock, one slow write would delay a schema change, and every query behind it.

**Test.** `TemporaryTableTypesTest.writeSurvivesAConcurrentChangeOfItsDomain` is marked as an intermittent failure.
