# Three races of a Ratis 3.3.1 follower

**Found by** reading the fixes that Ratis merged after 3.3.1, its newest release. All three were then reproduced.

| Defect | Effect | Guard in `RaftTransport` |
|---|---|---|
| RATIS-2644: the append runs outside the lock of votes | The follower votes for a log without an entry, and then acknowledges that entry to the old leader. | After Ratis has appended, it reads the term under that lock. If the term is higher, it sends no acknowledgement. |
| RATIS-2906: a truncation keeps the old flushed index | A replacement entry is acknowledged before its sync, if another write is queued. | It drops a reply beyond the log's flush index. The queued write's reply acknowledges both entries. |
| RATIS-2902: a snapshot discards queued writes | Their futures never complete, and later replies wait for them. | The last chunk waits for earlier appends, and excludes new ones. |

Ratis's own fix of 2644 reads the term when the write completes, without the lock. Reading it right after the append suffices, because
any later vote sees the entries, and keeps the lock off the path from the sync to the reply. A timeout for 2902 would have restarted the
follower instead of avoiding the loss of the writes.

**Sibling.** A snapshot also resets the writer's index below any stored entries that follow it. The second guard would then drop their
acknowledgements for good, so such a follower restarts its Raft server.

**Test.** Each test of `FollowerAppendTest` failed without its guard. It stops the append with the log's read lock, and the writer with
Ratis's test hook and one private field.

**Cost.** One monitor that the thread has just released, and one volatile read, for each append. Remove the guards with a Ratis
release that has the fixes, if those tests pass without them.
