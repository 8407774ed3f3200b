# Leads from the independent tests of the SQL clients

Those with their own file are bug-clients-lead-*.md and bugs/bug-K42.md. "Run" names a test unless it is `SessionEquivalenceTest`.

| Lead | Verdict | Checked |
|---|---|---|
| `DELETE ... WHERE ctid = ...` deletes another row. | Refused with 0A000. | Run |
| A temporary table's enum fails after `SET search_path`; byte escapes in `SET` are encoded twice. | Both match PostgreSQL. | Run |
| A temporary table's whole row has no field names. | It has them in JSON and field selection. Its type in a result was not checked. | Run |
| `MOVE` fails on a portal with binary records. | Fixed: it has no result format. | Run: `ProtocolEquivalenceTest#movesAPortalWithBinaryRecords` |
| `DROP VIEW` or `CREATE OR REPLACE VIEW` changes `public.v` under a path without `public`. | `ViewWriter` checks the path. | Read only |
| Another user creates a view during its owner's uncommitted `DROP`. | The drop is invisible until its commit, which compares versions. | Read only |
| An uncommitted view cancels catalog queries that only wait for a lock. | Waiting backends are excluded. | Read only |
| A timeout or cancel does not end a `COPY FROM STDIN` that waits for data. | True, and unchanged. | Read only |
| `COPY FROM` removes a UTF-8 byte order mark also under `ENCODING 'LATIN1'`. | True, and unchanged. | Read only |
| `DROP TABLE IF EXISTS` of a view succeeds. | It drops nothing, and sends a notice. | Read only |
| A prepared statement parses its `timestamptz` literals again after `SET TimeZone`, and a cursor keeps the zone of its `DECLARE`. | PostgreSQL does the first after any invalidation of the plan, and the second for a materialized cursor. Unchanged. | Not run |
| A temporary table named `text` breaks `CREATE TEMP TABLE AS`. | An error, seen once. | Not tried |
| One client received nothing for 90 s under faults. | No statement or node was recorded. | Not tried |
| psql 15's inline `\copy ... FROM stdin CSV` fails on a node with PostgreSQL 18. | PostgreSQL 18 does the same: it reads the `\.` that this psql sends as data, and even stores it in a table of one text column. The text format works. | Run on both |
| `CREATE TEMP TABLE AS` of the smallest interval fails with 22007. | True, and open: PostgreSQL cannot parse its own text of that value. See bugs/bug-engine-lead-interval.md. | Run |
| A recursive term with `GROUP BY` fails with 0A000 under `SEARCH` or `CYCLE`. | True, and unchanged. PostgreSQL 18.6 has no right answer to match: it fails with 42804 or XX000 under one clause, and under both returns one of three rows. Without the clauses, the rows match. | Run on both, by hand |
