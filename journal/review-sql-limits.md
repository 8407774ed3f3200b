# A review of the SQL refusals and limits of 0.4.0

0.4.0 closes wrong answers by refusing rare SQL, and states the rest as limits. A refusal can catch an ordinary query, and a limit can hide a bug. This review
was made from the code and by experiment, without the changes' own tests.

## Ordinary use

About 250 scripts ran on plain PostgreSQL 15, on one node of 0.3.0 and on one of the new build, over three sources with a million orders: with pgJDBC, and in part with
SQLAlchemy and pandas on psycopg 2 and 3. `pg_stat_statements` counted the rows and pages that the sources read.

| Area | Found | Fix |
|---|---|---|
| `UNION ALL`, 46 queries | A cursor on `SELECT *` of a union view read both tables before its first row. `rows UNION ALL total LIMIT 10` waited for the total. | [Concatenation](planner-union-order.md) |
| `ROLLUP`, 56 keys, selected and repeated | Repeating a key was refused if it had `extract(year FROM current_date)`, `now() AT TIME ZONE`, `lower('DE')`, `LIKE ... ESCAPE`, `SIMILAR TO` or an array constructor, or was `current_date`. By the code, so was any `CASE` on a parameter. | [exactness-130](bugs/bug-exactness-130.md) |
| Autocommit off | On a view that calls `age(birth)`, `WHERE created < current_date` failed the second time, and so did later queries of other tables. | [Only writes are refused](clients-transaction-time.md) |
| Source views | One with a label such as `'Today'` or `'Buy now'` and a cast of text to `date` could not be read twice, as for a share of the total. | [Scans of one source share its clock](bugs/bug-K8.md) |
| 11 saved views across added labels, columns and attributes; a rolling rename and drop | Nothing. Only queries that read the renamed column at the migrated source fail. | |

These remain refused, each with an error that names a replacement:

- A repeated `ROLLUP` key with a subquery (0.3.0 gave a wrong total on 15), or whose `CASE` starts with a constant condition; an outer column as a key.
- In a correlated subquery: `FROM (... ORDER BY random() LIMIT n)`, `TABLESAMPLE`, `random()` in a join's `ON`, and a `LIMIT` on an outer column over an uncorrelated sample. Samples in `IN`, `JOIN`, `WITH` and a correlated `LATERAL` work.
- `ALTER TABLE ... ADD ... DEFAULT now()` on a temporary table with rows, after its transaction has read the clock.
- A whole row in a temporary table, and an array literal of a domain that calls a source's function.

## Verdicts

"Observed" means on plain PostgreSQL 15.18 and 18. The expected-failure test of each limit is deleted.

| Limit | Verdict |
|---|---|
| An unreachable source's last proof (K6) | Holds. The only alternative fails every query of the table. The report and the warning have a test. |
| A foreign table that its server rewrites (K9) | Holds. Observed: 0 of 100 rows. |
| A standby at `url` (operations-29, history-48) | Holds. Observed on 15: with its WAL sender stopped, `pg_stat_wal_receiver` reports `streaming` and no missing log, as when idle. |
| A standby's `snapshot` text | Holds. Observed on 15: `725:727:725` at the primary and `725:727:` at the standby, whose rows were right. |
| A row type that is named in a string (history-161) | Holds. Observed on 18. |
| Names in a view of an earlier release (unbound-view-types) | Holds for changes before the upgrade, of which nothing was stored. |
| Such a view's constant of a row type, after its last column is dropped and added (clients-44) | Holds, but not because of the earlier release: the identity could be recorded now. A logical table's columns are identified by name, like a foreign table's. Observed on 15: `'(1,2)'::foreign_table` keeps its field too, while for a local table it becomes NULL. |
| Identity values after a failed write (clients-90) | Holds as unspecified. Observed: the next value is 3, or 1 if the failing query has `ORDER BY`. After a cancel it depends on timing. A failed `COPY FREEZE` always leaves a gap in PostgreSQL and none here, but no stored row ever had that value. |
| Order without `ORDER BY` (exactness-60, exactness-function-order) | Holds because SQL leaves it open. Observed: a merge join changes an aggregate's order, and a semi-join the row of a `LIMIT`, which also differs between 15 and 18. No setting that was tried changed the order above `UNION ALL`, so PostgreSQL usually keeps what is not promised here. |
| A constant `ROLLUP` key over no rows (exactness-150) | Holds. Observed: `count(*) + 0` is 0 on 15, and NULL on 18. |
| A whole row after a dropped column | Holds. Observed: `count(DISTINCT o.*)` in a view fell from 2 to 1. |
| Two sources' clocks; a stored `'now'` in a source's view | Holds. Observed through `postgres_fdw`: both differ from the local `now()`. |
| A result of 0.2.0 without grants (operations-152) | Holds: it is an explicit refusal. |
| Bits that no operator reads; a column that was lost before the first import | Accepted from the reasoning, and not observed. |

Two limits are new. A query of a table with its source's clock has that time also inside a block. A repeated `ROLLUP` key whose parameter is NULL has the value of PostgreSQL's generic plan.

## Changed tests

Each changed or deleted test of the commits for these refusals was compared with its predecessor. They are as strict, or assert a decided refusal, except these:

- `clock-words.sql` had lost its views `clockless_words` and `nested_words`, which guarded against refusing too much. They are back, without the queries that need two clocks.
- No test moves a column under a `ROW` constructor of a row type any more. Only a view of 0.3.0 can have one, and `ViewUpgradeTest` covers a literal, which takes the same path.
