# history-58: a finished query failed although its coordinator's peers had returned

**Found by** an independent test of the core under faults.

**Symptom.** The peers were paused for about 9 s, from just before an HTTP query's last row. The query failed with 57P03, `cannot store a second copy of the result`.

**Cause.** The writer gave up if there were live peers before and after ten rounds of copying. The outage could be undetected before them, and end during the delay after the last.

**Fix.** It gives up early only if each live peer has failed in all ten rounds.

**Test.** `FileResultWriterTest`, which failed without the fix.

**Cost.** While peers keep failing and returning, a result that none can store fails only at the timeout for peers.
