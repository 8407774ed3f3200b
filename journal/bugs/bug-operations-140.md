# operations-140: a view of 0.2.0 over a domain or composite of a multirange fails after the upgrade

**Found by** an independent test of the fix of operations-113.

**Symptom.** Two sources define one multirange name differently. A view that reads the second source's domain or composite over it fails with 55000, and one with a constant of the composite with 42846.

**Cause.** 0.2.0 also merged the enclosing types. The second source's now has another logical name, but `MultirangeNames` mapped only the multiranges' names.

**Fix.** It also maps each type that contains a multirange. No stored format changes.

**Test.** `ViewRecoveryTest.viewOfEarlierReleaseKeepsADomainAndACompositeOverAMultirange`.

**Cost.** Casts to these types count toward the five of [operations-113](bug-operations-113.md).
