# clients-37: a read-only transaction dropped and replaced saved views

An independent test of the SQL clients found it. `BEGIN READ ONLY; DROP VIEW v; COMMIT` dropped the view.

**Cause.** The access mode was parsed and discarded.

**Fix.** The session records the mode, and a change of a view fails with 25006. `SHOW transaction_read_only` stays `on`, which
`target_session_attrs=read-only` needs, and temporary tables stay writable as in 0.2.0.

**Test.** `SessionEquivalenceTest#matchesPostgres`.

**Cost.** None is expected.
