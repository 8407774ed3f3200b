# switching-6, K48: a corrected row count changed a finished statement's ID

**Found by** an independent test of plan switches; `SwitchKindsTest` had shown the symptom once (K48).

**Symptom.** A query kept a long scan although it had 60 keys instead of 59,671.

**Cause.** Chunking was decided again from the corrected groups. Every candidate then had another statement on a table that had
been read, and was rejected.

**Fix.** A dispatched statement keeps its chunking and its splittable input. It is not proven that K48 had this cause.

**Test.** `PlanSwitchTest.finishedStatementKeepsItsIdWhenItsGroupsAreFewer`.

**Cost.** Not measured; none is expected.
