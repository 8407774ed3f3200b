# A start that failed on its configuration barred the previous release

**Found by** an independent test of the operator's tools, by reading. A test then reproduced it.

**Symptom.** 0.5.0 refused a users file without marker lines, and 0.4.0 then refused the data directory, although its log was unchanged.

**Cause.** `DataDirectoryLock` marked `node-id` when it took the lock. The node loaded its certificate later, and its users file last.

**Fix.** The node first loads the users file, the identity providers' files and its certificate, and starts its private PostgreSQL. It marks the directory after that, before it opens any
durable state. A later failure, such as a port in use, still leaves the mark, because the log may have changed by then.

**Test.** `OperatorMistakesTest.startThatFailsOnItsConfigurationLeavesTheDirectoryToTheEarlierRelease`.
