# K20, K21, K71: the soak test of the analyst workload failed

**Found by** two runs of `soak`; see testbed-soak.md.

**How it showed.** Disk use grew by 13% in an hour on an idle machine (K20). On an overloaded one, heaps and descriptors grew by 10 and 11% in two hours (K21). CI does not run `soak` (K71).

**Cause.** A run that recorded disk use by directory showed two. The query log kept two snapshots, of which the older is unusable, and purged only whole segments of 8 MB, so its peaks took several snapshots to settle. And the audit log grows by 0.8 KB a query until it rotates. Descriptors did not grow: sockets follow the connection pools, and a run at twice the rate held about 725 instead of 605.

**Fix.** One snapshot, and segments of 1 MB. The audit log is unchanged, because its records must be kept.

**Test.** `DamagedLogTest.retainsOnlyTheNewestSnapshot`. `soak` passed for an hour at its default rate with its limits unchanged, and again at `d95b5b17` on four cores of its own; docs/sizing.md has that run's figures. K20's run at twice that rate was stopped after four minutes: the audit log alone would take 24 of the 30 MB that are tolerated, so it would probably fail. K21's two hours were not repeated.

**Cost.** A segment is closed eight times as often. Not measured.
