# history-48: a standby whose clock was behind was read beyond the lag limit (partly open)

**Found by** an independent check of clients' records under clock faults.

**How it showed.** A standby at a source's `url`, 60 s behind in its clock, still answered 45 s after its replay was paused or its stream rejected.

**Cause.** The age of the last replayed commit, which compares two machines' clocks, overrode the proof from log positions at each measurement.

**Fix.** That age is read once for each commit, as the greater by the standby's and the node's clock, and then grows with the monotonic clock. It
proves nothing newer than received log that has not been replayed.

What remains: if the primary's clock is ahead of both, a commit that is first observed looks younger by the difference, unless that puts it in the future (bug-sources-55.md). That affects a standby that does not
stream, and a new gateway for one lag limit. Dropping the commit's time as a proof would make every log-shipping standby unreadable.

**Test.** `SkewedStandbyTest`, which failed without the fix. The finder's two cases hold.
The case in which the node's clock is behind too is [a stated limit](../review-sql-limits.md).

**Cost.** A node whose clock is ahead by more than the limit does not read a standby that is not streaming.
