# operations-45: Jetty's own errors were HTML

**Found by** an independent test of the operator's procedures.

**How it showed.** Oversized headers got a page instead of JSON.

**Cause.** The server had no error handler.

**Fix.** It has one.

**Test.** `HttpApiTest.answersOversizedHeadersWithJson`.

**Cost.** None.
