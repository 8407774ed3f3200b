# clients-32: writes checked a temporary table's stored rows again

An independent test of the fixes to views and temporary tables found it. A CHECK that depends on the time zone
or on `now()` failed later writes. The fix of clients-7 had caused the first case.

**Cause.** Restoring a constraint validated the loaded rows.

**Fix.** CHECK constraints are restored as NOT VALID. A write also runs under the session's own search path.

**Test.** `SessionEquivalenceTest#matchesPostgres`.

**Cost.** None.
