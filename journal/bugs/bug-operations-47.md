# operations-47: a mapped column could read the clock through a literal

**Found by** an independent test of the operator's tools.

**Symptom.** `'now'::timestamptz` in `columns` differed from the query's `now()`.

**Cause.** Only keywords and function names were refused.

**Fix.** So are such literals when they are cast to a date or time, and `age` of one plain argument.

**Test.** `SourceSemanticsTest.partitionsMapTheirSchemaTableAndColumns`.

**Cost.** Not measured; none is expected.
