# clients-11: temporary tables resolved as WITH queries

An independent test of the SQL clients found it. They ignored the search path, had no key, were unknown to
`to_regclass`, and collided with a WITH query of their name, which K42 had on record.

**Cause.** Any token that spelled the name put a CTE before the text.

**Fix.** `SchemaOverlay` creates the mentioned tables, empty, in the analysis transaction. PostgreSQL resolves
the names, and each reference becomes the constant rows.

**Test.** `SessionEquivalenceTest#matchesPostgres`.

**Cost.** Such queries bypass the analysis cache; not measured.
