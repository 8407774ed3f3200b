# clients-24: the deparsed text of a view differed from its query

An independent test of the SQL clients found it. `to_jsonb` of a row with duplicate column names gained a key,
and a row comparison of `citext` could be saved but not read. In the second half of access-16, a string in the
field of `EXTRACT` became SQL.

**Cause.** `pg_get_viewdef` renames duplicate columns, cannot qualify the operators of some syntax, and on
PostgreSQL 15 prints that field without quotes.

**Fix.** The deparsed text is analyzed, and its operators and whole-row field names are compared with those of
the query. If they differ, the view is saved as the client's text with the session's settings, and becomes
unavailable if its inputs' columns change or a name resolves differently. Comparing whole trees was rejected,
because equivalent casts differ. A field of `EXTRACT` that is not a word is refused in views and in
definitions of temporary tables.

**Test.** `SessionEquivalenceTest#matchesPostgres`, `SessionEquivalenceTest#refusesStatement`.

**Cost.** Two more analyses for each `CREATE VIEW`; not measured.
