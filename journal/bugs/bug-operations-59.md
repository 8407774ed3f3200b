# operations-59: a name that 0.2.0 removed inherited its views and results

**Found by** an independent test of the operator's procedures.

**How it showed.** After `remove-user ana`, the upgrade and `add-user ana`, the new user dropped the earlier one's view.

**Cause.** An account's ID is its name's count of removals, which 0.2.0 did not record.

**Fix.** A file of an earlier version is marked, and each name that is added to it starts with one removal.

**Test.** `UsersFileTest.givesANewIdentityToEachNameAddedToAFileOfAnEarlierRelease`.

**Cost.** If such a file is generated again from nothing, the users added since the upgrade no longer own their views.
