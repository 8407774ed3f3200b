# clients-12: cursors ignored later settings and survived ROLLBACK TO

An independent test of the SQL clients found it. `FETCH` printed dates in the old style, and declaring a
cursor again after `ROLLBACK TO` failed.

**Cause.** Stages print rows under the settings of the declaration, and savepoints did not track portals.

**Fix.** `ROLLBACK TO` closes the later portals. `ReformattingSink` has the private PostgreSQL parse and print
the affected columns again. If their text cannot be parsed back exactly, as with records or zone
abbreviations, `FETCH` fails with 0A000.

**Test.** `SessionEquivalenceTest#matchesPostgres`.

**Cost.** One statement for each such column and batch, only after the settings changed.
