# Errors that quote large values exhausted a coordinator's heap

**Found by** an independent test of the core.

**How it showed.** 100 concurrent `SELECT body::int` on a value of 5 MB ended a node with a heap of 1 GB. Over HTTP, the takeover ended a second node, and with it the quorum.

**Cause.** PostgreSQL quotes the whole value in its error. Workers' reports and retries copied that text, and only the query log truncated it.

**Fix.** `QueryError` truncates every message to 65,536 characters, and `MessageReader` does the same for each field that PostgreSQL sends.

**Test.** `QueryStatusTest.truncatesAnErrorThatQuotesALargeValue`.

**Cost.** A SQL client sees only the start of such a value.
