# A refused result page was invalid JSON

**Found by** an independent test of the core.

**How it showed.** With 18 concurrent downloads of a row of 125 MB, a response with status 429 had the start of the page before its error.

**Cause.** `PageWriter` wrote the columns before it allocated the memory for the rows.

**Fix.** Nothing is written until the first batch is formatted. A later failure breaks the connection, as for CSV.

**Test.** `PageWriterTest`. The later failure has no test.

**Cost.** None.
