# access-2: skipping an unreachable partition turned off a granted view's exclusion list

**Found by** an independent test of access control.

**How it showed.** With `crosswind.skip_unreachable_partitions`, a view that hides rows by NOT EXISTS over a partitioned table yielded the
rows whose entries were at the stopped source.

**Cause.** Partitions were removed from every table of the query.

**Fix.** A table keeps all partitions if its missing rows could add rows to a granted view: in a subquery, on the nullable or subtracted
side, or below an aggregate, window or limit. Such a query fails while the source is unreachable. A view that only filters and joins still
skips.

**Test.** `RewriteConditionTest.listsTheTablesThatHideRowsOfABarrier` and `SkippedPartitionGrantTest`.

**Cost.** Those views are unavailable during the outage.
