# clients-16: writes and current_setting ignored session parameters

An independent test of the SQL clients found it. `statement_timeout` did not end an `UPDATE`, and
`current_setting('application_name')` in a query was empty.

**Cause.** Only six parameters reached the shared connections of the private PostgreSQL.

**Fix.** Writes set the timeout. `SettingsRewriter` gives `current_setting` and `pg_settings` the session's
values as a constant.

**Test.** `SessionEquivalenceTest#matchesPostgres`.

**Cost.** Not measured.
