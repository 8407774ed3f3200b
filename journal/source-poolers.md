# Sources behind a pooler

**Problem.** PgBouncer rejected the start-up parameters, so a source behind it could not be used in any mode. Setting them later is not enough: fencing, the budget ledger, lock monitoring, prepared
checks and exported snapshots all assume one backend for each connection.

**Options.**

| Option | Outcome |
|---|---|
| A second, stateless path: one transaction for each query, with `SET LOCAL` and unnamed statements | Not built. It loses the fence, the ledger, lock monitoring and parallel statements, and every later feature would need two forms. |
| Session mode only, with the settings sent after the login | Not built. The pooler reuses a released backend, so the termination of a closed connection's process ID can hit another connection. |
| Never let a connection be outside a transaction block | Chosen. A pooler reassigns a backend only when ReadyForQuery says idle, so both modes behave like a direct connection. It is one class, `BackendPin`, below everything else. |

**Mechanism.** Each pipeline starts with `ROLLBACK AND CHAIN` and ends with `COMMIT AND CHAIN`; `BEGIN` becomes `SET TRANSACTION`. A `COMMIT` followed by a `BEGIN` would not do: a cancellation between them releases
the backend with our settings. After an error the block is failed, which still pins. The transaction between two pipelines runs only `SET LOCAL`, so it has no snapshot and holds back no vacuum.
PgBouncer closes a backend whose client leaves inside a transaction. For poolers that roll back instead, `idle_session_timeout` is 1 ms, which a pinned backend never reaches.

**Detection.** The first command of a login divides by zero if the start-up parameters did not reach the backend. The server then skips the rest of the pipeline, so a direct
login needs no further round trip, and a shared backend is never changed. A first version also pinned behind any proxy that invents process IDs. That was needless: a backend that started with our parameters is ours alone.

**Cost.** Snapshot identifiers cannot be predicted, because the pin starts transactions that the control connection does not count: one more round trip for a query with several statements. Each connection
occupies a slot of the pool. A session's first login is made twice.

**Servers that lack something.** A rejected `client_connection_check_interval` is omitted in the same retry. Without the privilege to export snapshots, the session uses the standbys' single transaction.
`check` used to test a list of privileges, which drifted from the statements; it now also opens a real session under a cluster ID of its own. Statements that only a long query triggers are still covered by the list alone.

**Test.** `PooledSourceTest`, with an application on the same pool, and `SourceAccessTest`.
