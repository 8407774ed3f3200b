# clients-91: two valid statements failed with 42601

**Found by** an independent test of the clients.

**How it showed.** `SET TIME ZONE INTERVAL '2' HOUR` and `CREATE TEMP TABLE t (...) WITH (fillfactor = 100)` were syntax errors.

**Cause.** `StatementParser` accepted only `HOUR TO MINUTE`, and ignored it. `WriteParser` had no storage clauses.

**Fix.** The private PostgreSQL applies the interval's fields or precision. `USING`, `WITH (...)` and `WITHOUT OIDS` are accepted, also before `AS`, and it validates them.

**Test.** `SessionEquivalenceTest` with two paragraphs of `session-cases.sql`.

**Cost.** The quoted value `'INTERVAL ''2'' HOUR'` of `timezone` is accepted too, which PostgreSQL rejects.
