# clients-17: binary results failed for row values

An independent test of the SQL clients found it. asyncpg got 0A000 for `SELECT (1, 2)`.

**Cause.** The binary format was computed from the text, which PostgreSQL cannot parse for anonymous records
or overloaded function names.

**Fix.** `BinaryColumnRewriter` makes the query itself call the send function for those columns. A cursor that
was declared without `BINARY` has already started, so fetching its records in binary format still fails.

**Test.** `ProtocolEquivalenceTest#encodesBinaryValuesLikePostgres`.

**Cost.** Not measured.
