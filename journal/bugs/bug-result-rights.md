# policies-10, operator-10: results and metrics needed fewer rights than their queries

**Found by** independent tests of the access guards and of the operator's tools.

**How it showed.** A result stayed readable after its extension's grant was revoked. An administrator could share a result of `crosswind.query_history` or `pg_stat_activity` with a user who has no grant. A restarted node served results before it had compared its users file with a quorum. Every user read each user's name and source time in `/metrics`. An error could quote a hidden enum label.

**Cause.** `QueryAccess` recorded only tables and granted views, from the rewritten query. Results and metrics lacked a check, and the filter on `pg_enum` was no barrier.

**Fix.** The access is described from the query as analyzed. It lists extensions, and a name for the system relations that depend on the user, or on being an administrator; such a query cannot be shared. The stored format is unchanged, so a result of 0.4.0 lacks these entries until it expires. Results wait for the first quorum, as queries do. The users' series need the grant `crosswind.metrics`. `pg_enum` is filtered behind `OFFSET 0`, and `pg_stats` is empty without `*`.

**Test.** `PolicyGuardTest` and `QuerySharingTest`. The wait for the quorum has no test of its own.

**Cost.** With a users file, a node that has had no quorum since its start serves no result. A Prometheus user needs one grant for the dashboard's panel of users.
