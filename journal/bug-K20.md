# K20, K21, K71: no soak test of the analyst workload has passed (open)

**Found by** two runs of `soak`; see testbed-soak.md.

**How it showed.** Disk use grew by 13% in an hour on an idle machine (K20). On an overloaded one, heaps and descriptors grew by 10 and 11% in two hours (K21). CI does not run `soak` (K71).

**Cause.** Not verified. The audit log grows by 750 bytes a query until it rotates, which would explain half of the disk's growth.

**Fix.** None was tried. The runs were not repeated, because a valid one needs 50 minutes on cores of its own.

**Test.** None besides `soak`, whose limits are unchanged. A shorter run measures only the filling of retention windows.
