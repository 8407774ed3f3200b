# clients-19: pages had 0.2 to 51 MB

**Found by** an independent test of the clients.

**How it showed.** Narrow rows gave small pages, and escaped text large ones.

**Cause.** Pages ended by row count and by unescaped bytes.

**Fix.** They end by the size of their JSON.

**Test.** `CsvExportTest.limitsJsonPagesByTheirEscapedSize`.

**Cost.** Rows are formatted once more when they are stored. Not measured.
