# Limits of sessions and access that stay

Each was to be fixed unless one PostgreSQL does the same. "Observed" means on plain PostgreSQL 18.6.

| Limit | Verdict |
|---|---|
| A saved view reads the column that has the name now | Open, with an expected failure in `PolicyGuardTest`. Observed: a view over a foreign table does the same, and one over a local table does not. A fix needs each column's identity at every partition in the stored view. It was not attempted. |
| A prepared statement parses its `timestamptz` literal again after `SET TimeZone` | Stays. Observed: PostgreSQL counted 1 row after the `SET`, and 0 after an unrelated `ANALYZE`, so it gives both answers. |
| A whole row in a granted view shows later columns | Stays. Observed with `to_json(o.*)`. `ConfiguredViewTest` has an expected failure. |
| A session's time zone shifts a filter such as `at::date < '2026-01-01'` | Stays. Observed with row security: 0 rows in UTC, and 1 in New York. `PolicyGuardTest` has an expected failure. |
| One name at LDAP and OIDC is one user; a removed user keeps access until the token expires, or through an outage | Stays. PostgreSQL also maps a name to one role, and never checks an open session again. Not run on PostgreSQL; `SignInTest` has an expected failure. |
| `FETCH` goes on after a token has expired | Stays: an accepted query runs to its end. |
| Wrong passwords lock a name out behind one proxy | Open. A node sees only the proxy's address, and without the limit anyone could guess passwords. |
| An ID token that lists the audience logs in | [Fixed](bugs/bug-oidc-foreign-id-token.md) for those of another client. |
| Identity values after a failed write; the sign of a NaN | Unchanged; see review-sql-limits.md. |
