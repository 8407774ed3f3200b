# K73: a test skipped itself in CI

**Found by** a review of the test history.

**How it showed.** `SourceRoleTest.moneyOfAnotherCurrencyKeepsItsAmount` was skipped.

**Cause.** The locale `ja_JP.UTF-8` was not installed.

**Fix.** `scripts/setup --tests` installs it as root. It already installs what the other conditional tests need.

**Test.** That test, which now runs and passes.

**Cost.** None.
