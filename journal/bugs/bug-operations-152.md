# operations-152: a result of 0.2.0 is refused after a source's DDL (open)

**Found by** an independent test of the operator's tools.

**How it showed.** With unchanged grants, a non-administrator's result of 0.2.0 was refused until it expired: with 22P02 after an enum label of its query was renamed, and with 42501 after a column was renamed or dropped, if the query also read a granted view.

**Cause.** 0.2.0 recorded no grants, so `UnrecordedGrantCheck` analyzes the query's text again. It rethrows errors outside class 42. After one of class 42 it requires grants on the tables of the stages, which a granted view does not give.

**Open.** No fix was tried, because both candidates widen access. The check of the stages' tables cannot see a revoked configured view that reads no source, so using it after 22P02 would serve results that are rightly refused now. Accepting the tables below any granted view would serve a result that read them directly, under a grant that has been revoked.

**Test.** `UpgradeTest.requiresAnAdministratorForAnOldResultAfterItsEnumLabelIsRenamed` and `requiresAnAdministratorForAnOldResultWithAGrantedViewAfterAColumnIsRenamed` show the limit.
