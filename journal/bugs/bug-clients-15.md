# clients-15, clients-26: writes of temporary tables failed or stored other values

An independent test of the SQL clients found it. `INSERT ... SELECT` with `NULL` or a date literal failed,
`'007'` became `'7'`, XML lost its declaration, and `ON CONFLICT`, `WITH NO DATA`, `LIKE`, `RENAME TO` and
`TRUNCATE a, b` failed.

**Cause.** The source of an INSERT was analyzed as a query of its own, without the target types. The other
forms were not parsed, and XML was stored as its output text.

**Fix.** The INSERT itself is analyzed, and its coerced target list runs as the query. XML values, constants and parameters keep their own text. Under a lossy `DateStyle` or `extra_float_digits`, a function with exact settings prints the stored
columns. A query is still refused if it converts values to text and also stores `seg`, or an imported type that contains `xml` or `seg`.

**Test.** `SessionEquivalenceTest#matchesPostgres` and `#storesAFloatBesideItsRoundedText`.

**Cost.** Not measured.
