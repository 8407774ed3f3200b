# clients-7, exactness-4: each write replayed a temporary table's DDL

An independent test of the SQL clients found it. Identity columns restarted, deferred keys were never checked,
and defaults changed with the time zone. So did `DEFAULT 'now'` with time and a CHECK with `DateStyle`;
generated columns and `NOT VALID` checks failed later writes.

**Cause.** The client's text ran again for each write, under the current settings.

**Fix.** After each definition change, `TemporaryTableSchema` generates portable DDL from the catalog. A write
loads the rows before the constraints, restores the sequences, and checks deferred constraints at its end. A
definition that cannot be restored alone is refused, and so is `ctid`, which named another row after a delete.

**Test.** `SessionEquivalenceTest#matchesPostgres`.

**Cost.** A deferred constraint fails at its statement, not at the commit. A failed write does not advance a
sequence. Time was not measured.
