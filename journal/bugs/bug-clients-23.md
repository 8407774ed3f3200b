# clients-23, clients-25: the client's search path changed the meaning of printed SQL

An independent test of the SQL clients found it. After `SET search_path = a`, a granted view's `IS DISTINCT
FROM` on `citext` let a hidden row through. With `pg_catalog` later on the path, `current_schema` was wrong.

**Cause.** That syntax, `NULLIF`, simple `CASE` and row comparisons cannot qualify their operator, and stages
were parsed and executed under one path that was derived from the client's.

**Fix.** A statement is parsed and planned under a path with `pg_catalog` first and `public` last. The
client's own path is set between Bind and Execute, so `current_schema` and `regclass` need no special cases.
All roles may create the temporary schema.

**Test.** `SessionEquivalenceTest#matchesPostgres`.

**Cost.** One more command in the same round trip, unless the path is `public`.
