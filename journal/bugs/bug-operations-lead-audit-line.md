# The first audit record after a crash could be unparsable

**Found by** an independent review of the code.

**Symptom.** A record continued the truncated last line of the file.

**Cause.** Only a failed write was cleaned up, not an interrupted one.

**Fix.** After a start, the first write ends such a line.

**Test.** `AuditLogTest.startsANewLineAfterAPartialRecord`.

**Cost.** The truncated line stays in the file.
