# clients-6: CREATE TABLE AS lost collations and domains

An independent test of the SQL clients found it. A copy of a table sorted and compared differently.

**Cause.** The column types came from RowDescription, which has neither.

**Fix.** They come from the analyzed tree.

**Test.** `SessionEquivalenceTest#matchesPostgres`.

**Cost.** None.
