# clients-17: binary results failed for row values

An independent test of the SQL clients found it. asyncpg got 0A000 for `SELECT (1, 2)`.

**Cause.** The binary format was computed from the text, which PostgreSQL cannot parse for anonymous records
or overloaded function names.

**Fix.** `BinaryColumnRewriter` makes the query itself call the send function for those columns. A cursor starts before
a `FETCH` chooses the format, so it computes both; restarting it would change its snapshot. If a field may lack a binary format, such as one
of an imported type other than an enum, the cursor has only the format of its declaration.

**Test.** `ProtocolEquivalenceTest#encodesBinaryValuesLikePostgres` and `#fetchesARecordOfATextCursorInBinaryFormat`.

**Cost.** A cursor's records are spooled in both formats. Not measured.
