# access-17: a view named pg_proc failed all analyses

An independent test of access control found it. With `public` before `pg_catalog` on the path, every query
failed with 42703.

**Cause.** The analyzed tree was read from an unqualified `pg_proc` under the client's path.

**Fix.** The name is qualified.

**Test.** `SessionEquivalenceTest#matchesPostgres`.

**Cost.** None.
