# operations-7, K7: `init` listed different tables as copies

**Found by** an independent test of the operator's tools, and a review of `init` (K7).

**Symptom.** A query read only one of two tables that differed in columns with different names (operations-7), or after their
first 1,000 rows (K7).

**Cause.** `init` compared only common columns, and a sample of large tables.

**Fix.** Copies must have the same columns. If the samples are equal, all rows are compared.

**Test.** `InitAndCheckTest.initListsOnlyTablesWithEqualColumnsAndAllRowsEqualAsCopies`.

**Cost.** `init` reads each apparent copy in full. Not measured.
