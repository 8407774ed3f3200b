# operations-68: clients did not get the error for a message over 16 MiB

**Found by** an independent test of the operator's tools.

**How it showed.** psql and psycopg reported a closed connection instead of 54000. A statement of 1,048,576 three-byte characters failed with 54000, at an undocumented limit.

**Cause.** The node ended its output while libpq was still sending. A query must also fit into a log entry of 3 MiB.

**Fix.** After refusing a message for its size or for memory, the node discards input until the client has been silent for 0.5 s, and then sends the error.

**Test.** `CommandLineClientsTest.reportsAnOversizedMessageToAClientThatIsStillSending`, which failed without the fix.

**Cost.** That error comes 0.5 s later.

**The log entry's limit** is now 5 MiB, since 1,048,576 characters take up to 4 MiB. Such a command already travelled in parts of 96 KiB, and no reader checks its size, so no format changes.
`SessionEquivalenceTest.readsASourceWithAStatementAtTheLimitOfCharacters` was an expected failure, and now uses four-byte characters.
`SessionEquivalenceTest.readsASourceWithAStatementAtTheLimitOfCharacters` is expected to fail.
