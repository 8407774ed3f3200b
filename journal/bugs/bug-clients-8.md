# clients-8, durability-19: a replacement could change a view's columns

Independent tests of the SQL clients and of durability found it. Dependent views silently changed or broke.

**Cause.** The definition was validated only as a temporary view under another name.

**Fix.** PostgreSQL executes the real `CREATE OR REPLACE VIEW` in a transaction that is rolled back, which
gives its 42P16 and 42710.

**Test.** `SessionEquivalenceTest#matchesPostgres`.

**Cost.** A replacement that drops, renames or retypes a column now fails.
