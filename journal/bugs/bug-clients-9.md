# clients-9: COPY of a table exported its generated columns

An independent test of the SQL clients found it. The file no longer loaded into an equal table.

**Cause.** COPY became `SELECT *`, and the import did not record which columns are generated.

**Fix.** The import records it, and `CopyParser.resolveQuery` omits the columns that are generated in every
partition, also for temporary tables.

**Test.** `SessionEquivalenceTest#omitsGeneratedColumnsFromCopyOfTable`.

**Cost.** A second analysis for such a table.
