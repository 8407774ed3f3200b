# switching-9: below `count(*)`, an empty input cancelled nothing

**Found by** an independent test of plan switches.

**Symptom.** The query waited for a statement whose rows could not matter.

**Cause.** Only inputs that empty a whole stage ended its wait, and an aggregate without keys always has a row.

**Fix.** If an input that the aggregate's own input requires ends empty, the stage runs at once on empty inputs. The unneeded
statement is then cancelled as usual.

**Test.** `EarlyResultTest.aggregateDoesNotWaitForAStatementThatAnEmptyInputMakesUnnecessary`.

**Cost.** Such a stage starts only when each required input has a row, or the others are complete. Not measured.
