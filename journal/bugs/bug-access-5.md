# access-5: a query ran without an audit record

**Found by** an independent test of access control.

**How it showed.** Its coordinator died between the save and the record, and another node ran it.

**Cause.** The record followed the save.

**Fix.** The coordinator records the query once it has an ID, before it saves or starts it.

**Test.** `AccountTest.savesNoQueryThatItCannotAudit`.

**Cost.** A query whose save is then refused has a record too.
