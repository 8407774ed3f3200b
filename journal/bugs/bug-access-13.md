# access-13: an alias made a false dependency on a view

An independent test of access control found it. A view with the alias `public` kept another user from dropping
her view.

**Cause.** Dependencies were any tokens `public . name`.

**Fix.** They are read from `pg_depend` when the view is saved. An unqualified `DROP VIEW` or replacement also no longer affects a saved view that the search path or a
temporary table hides.

**Test.** `SessionEquivalenceTest#matchesPostgres`.

**Cost.** Not measured.
