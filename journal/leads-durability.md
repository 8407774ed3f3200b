# Verdicts on the leads about durability

The leads come from independent tests of durability and of clients' records, and from a review of their causes. Later ones are in leads-history.md.
"Test" means that the named file's test covers the lead, and "read" that only the code or the journal was checked.

| Lead | Verdict | Check |
|---|---|---|
| A retried view change is applied twice | A transaction has an ID, and commits once | `ViewStoreTest` |
| A `ROLLBACK` without a quorum, or a change that fails with 57P03, cannot be undone | Nothing is written before the commit | Read |
| Concurrent view changes form a cycle or orphan a view | `ViewTable.applyTransaction` rejects both | Read |
| `DROP VIEW` ignores the search path; an alias `public` is a dependency | Fixed: bugs/bug-access-13.md | Test |
| A read-only transaction changes views | Fixed: bugs/bug-clients-37.md | Test |
| A query with 53100 alternates between two nodes | Fixed: bugs/bug-history-16.md | Test |
| A repaired copy loses its age; a corrupt copy counts | Fixed: bugs/bug-history-30.md, bugs/bug-durability-10.md | Test |
| A cancelled upload stays for 10 minutes | Fixed: leads-history.md | Test |
| A transient read error truncates a segment | Reproduced and fixed: bugs/bug-durability-lead-read-error.md | Run |
| A damaged `raft-meta.conf` leaves a voter that cannot vote | Reproduced and fixed: bugs/bug-durability-lead-voter-list.md | Run |
| A retired voter serves its old state | Fixed: bugs/bug-operations-32.md | Test |
| Gossiped versions survive a change of the log | Fixed: bugs/bug-operations-14.md | Read |
| A voter joins late when the log is large | With 170 MB, load, and links of 80 ms and 40 Mbit/s, a promotion took 170 s and a replacement 154 s. No submission was refused, and 245 sampled IDs survived the leader's kill. The promoted node was healthy too early: bugs/bug-durability-lead-late-voter.md | Run |
| No leader for 14 s after two one-way cuts | Not reproduced. With one-way cuts among 24 faults, the longest takeover took 10.5 s | Run |
| A lost catalog announcement lengthens the use of an old proof | Each query confirms its proofs: bugs/bug-K6.md | Read |
| A cancel request through another node is sent once | Reproduced and fixed: bugs/bug-history-lead-cancel.md | Run |
| On a standby, a report's `snapshot` omits running transactions | Reproduced, and open. It is the text of `pg_current_snapshot()`, which omits the array that holds them in recovery. `pg_xact_status` would give a later state, not the snapshot's. The rows are right | `OpenClusterBugsTest.reportedSnapshotOfAStandbyExcludesRunningTransactions` |
| An acknowledged query is refused while it is planned again | Fixed: bugs/bug-planning-refusal.md | Test |
| A takeover fails if the source of an adoptable stage is down | Not reproduced: with that database refusing connections, it adopted both stages and succeeded. A server with a gateway stays in the plan space | Run |
| A standby at a source's `url` is damaged too; an index build loses rows there | Fixed: bugs/bug-sources-1.md, bugs/bug-sources-4.md | Read |
| SQL clients get unchecked rows | No batch leaves before a check: bugs/bug-sources-8.md | Read |
| A takeover adopts stages from another address or locale | `AdoptableStages` compares their assumptions | Read |
| Nodes have different libraries | See bugs/bug-node-libraries.md | Test |
| A comparison of `point[]` reveals a hidden row | Fixed: bugs/bug-optimizer-10.md | `cases/barriers.sql` |
| A stage that ended a worker moves to the next | A large one then runs in the private PostgreSQL: bugs/bug-engine-2.md | Read |
| Generated columns, `NOT VALID` and `DEFAULT 'now'` in temporary tables | Fixed: bugs/bug-clients-7.md | Test |
| A stored proof of a replica's lag ages by a wall clock | Reproduced and fixed: bugs/bug-durability-lead-lag-proof.md | Test |
| The warm-up query retries every second without a quorum | No such retry exists. `Coordinator.warmUp` polls the node's own state for up to two minutes, and runs nothing before there is a quorum. Its 120 rounds at most neither read a source nor use the log | Read |
