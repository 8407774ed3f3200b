# operations-11: a read with `?cursor=0` was not audited

**Found by** an independent test of the operator's procedures.

**How it showed.** 1,000 rows and no event.

**Cause.** Only requests without a cursor were recorded.

**Fix.** Every request for results is.

**Test.** `AccountTest.auditsEachStatementUnderItsOwnIdAndEachRead`.

**Cost.** One record for each JSON page.
