# The manual of 0.3.0 against the promises of 0.2.0

README.md and the pages on the product's behavior were compared with a list of every promise in the manual at `adb705f5`. The comparison is
model-labelled, and was made by reading. The README's known issues are broken promises, not changed ones, so they are not repeated here.

## Promises that are narrower

| 0.2.0 promised | 0.3.0 says | Why it cannot be kept |
|---|---|---|
| Upgrades roll | This upgrade needs a full stop, and the versions refuse each other | Old nodes ignore the checks that new ones send: bugs/bug-operations-1.md |
| Running SQL queries continue without a quorum | They send their rows, but the end of the result waits | A complete answer could have a `failed` ID: bugs/bug-K5.md |
| Queries share exported snapshots and merged scans | Not on a standby | Importing such a snapshot damages the standby: bugs/bug-sources-1.md |
| An unreachable source fails only the queries that read it | Before its first import, also those whose names, types or locale it can change | Their answers changed later: bugs/bug-operations-3.md, bugs/bug-operations-46.md |
| A replica within the lag limit is read | Not if its collation libraries differ from the primary's | It returned other rows: bugs/bug-replica-collations.md |
| A configured view is any `SELECT` | Forms whose names a migration can rebind are refused | A granted view returned its hidden rows: bugs/bug-access-50.md |
| Only source views with their own clock are refused beside `now()` | Policies and functions too | A source's transaction time cannot be set: bugs/bug-K8.md |
| Every function outside the listed kinds works | Size functions and a source's own casts are refused where a node would evaluate them | They returned the node's values: bugs/bug-exactness-lead-sizes.md, bugs/bug-exactness-lead-column-size.md, bugs/bug-sources-22.md |
| Every column type can be compared | `reg*` and `aclitem` cannot on a node | Their OIDs mean nothing there; 0.2.0 failed with XX000: bugs/bug-engine-7.md |
| Results stay readable after a revocation; reports have every stage's rows | Reading needs the grants; counts behind a granted view are null | Both leaked: bugs/bug-K15.md, bugs/bug-K14.md |
| Every node lists the tables | `GET /v1/tables` needs a quorum | It listed dropped views: bugs/bug-clients-lead-table-list.md |
| A query hedges at most once | Again, for a statement that has stalled for 15 s | It waited beside an idle replica: bugs/bug-switching-5.md |
| Any valid changed configuration is applied | Without its markers, not one that looks cut off | A half-copied file lost a view's filter: bugs/bug-operations-5.md |
| The first start needs all voters | It needs all nodes | A new set of voters started a second log: bugs/bug-operations-24.md |
| Any majority of voters ends `no quorum` | An empty voter does not count; the operator copies a log | Its vote can lose acknowledged entries: bugs/bug-operations-18.md |
| The audit log keeps 10 older files | Also any younger than a day | A user could rotate it away: bugs/bug-access-6.md |

## Contradictions that are gone

| Subject | The manual now says | Page |
|---|---|---|
| An administrator's rights | Reads every table, and sees and cancels everyone's queries | security.md |
| `planner.reoptimization: false` | Leaves the switches that a query needs to finish | configuration.md, plan-switches.md |
| Reading a finished statement's tables again | Only after a guard or a failure | plan-switches.md |
| A returning gateway and a long statement | It waits up to 30 minutes | guarantees.md, CHANGELOG.md |
| A row larger than a page | Has a page of its own | http.md |
| Rows in Raft | Only HTTP results under 2 KiB | architecture.md |
| 30% of the disk for "temporary tables" | They are the private PostgreSQL's input tables and temporary files | sizing.md |
| Functions of the session | Those that are refused are listed, apart from those that run on the node | sql.md |
