# clients-160, clients-161: saved views failed with 55000 after harmless DDL

**Found by** an independent test of an attempt to fix the rest of bug-clients-44.md. Both were regressions from it.

**Symptom.** A view with `ROW(id, fee * 2)::rates` failed after the source added a constraint or an enum label. A view with a row constant that was created just after such DDL failed at the next poll.

**Cause.** The view recorded the table's cached definition hash, which covers much more than the columns' numbers.

**Fix.** The attempt is undone. It broke views of 0.2.0's users after ordinary DDL, and covered only part of a case that needs a last column to be dropped and added again.

**Test.** `TemporaryTableTypesTest.viewWithARowTypeRemainsReadableAfterANewConstraint`. Its constant view was an expected failure under the attempt.
