# sources-13: one unconvertible byte made a source unreadable

**Found by** an independent test of sources and their schemas.

**Symptom.** Every query of a SQL_ASCII source failed with 22021 once ANALYZE had stored a LATIN1 byte.

**Cause.** Statistics and comments arrive in the one statement that imports all tables.

**Fix.** After a conversion error the import runs again, with question marks for the non-ASCII characters of statistics and
comments. Neither decides an answer.

**Test.** `SchemaImportTest.unconvertibleStatisticsDoNotStopTheImport`.

**Cost.** Such a source is imported twice, and has worse estimates for non-ASCII values. Not measured.
