# age-in-view: `now()` fails above a source's view that calls `age` (open)

**Found by** an independent test of exactness. 0.2.0 has it too.

**Symptom.** `SELECT count(now() - age) FROM orders LEFT JOIN ages USING (customer_id)` fails with 0A000 if the view `ages` has `age(column)`.

**Cause.** The view counts as having its source's clock, so the query would see two times.

**No fix was tried.**

**Test.** `SourceSemanticsTest.ageInAViewHasTheTimeOfTheQuery` is expected to fail.
