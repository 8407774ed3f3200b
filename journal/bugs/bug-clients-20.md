# clients-20, history-18: a cut CSV download looked complete

**Found by** an independent test of the clients, and an independent check of clients' records under faults.

**How it showed.** urllib returned 31,638 of 400,000 rows without an error.

**Cause.** With `Connection: close` or HTTP/1.0, the end of the connection ended the body.

**Fix.** The body is always chunked. For HTTP/1.0 a first pass computes `Content-Length`.

**Test.** `CsvExportTest.delimitsTheBodyForAClientThatClosesTheConnection`.

**Cost.** An HTTP/1.0 download reads the result twice.
