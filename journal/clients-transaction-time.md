# `now()` in a transaction

**Problem.** Each query had its own `now()`, also inside `BEGIN`. Drivers with autocommit off send every statement in a block, so a row that one
statement stamped with `now()` did not equal `now()` in the next. PostgreSQL has one value for a block, for the statements of one simple query, and for a pipeline up to Sync.

**Design.** `TransactionClock` holds the transaction's and the statement's time. A query carries both as a `QueryClock`, beside its submission time,
which timeouts, reports and retention still use. Snapshots are still taken for each query.

| Path | How it gets the times |
|---|---|
| A planned query, and source views | Constants, as before (`ClockBinder`, `QueryClock`) |
| A query that reads no source | The same `ClockBinder`. It used to read the private PostgreSQL's clock |
| A write of a temporary table | Calls in its text, defaults and constraints become constants. `RelativeDays` replaces a literal or parameter `'now'` |
| `'today'` after midnight | `RelativeDays`, as after a takeover |

**What cannot be set.** A table with its source's clock, `ALTER TABLE ... ADD ... DEFAULT now()` on stored rows, and a write that converts the text
`'now'` as it runs. Options for a query that calls `now()` beside such a table:

- Give its calls the transaction's time. Then `at = now()` over a barrier view is false, even in a block of one statement.
- Keep the source's time. Then two statements of a block disagree without an error.
- Refuse it in every block. That fails each such query of psycopg and of JDBC with autocommit off.
- Refuse it if another statement of the transaction reads `now()` too. This was built first. With autocommit off, `WHERE created < current_date` on a view
  that calls `age(birth)` then failed the second time that it ran, and so did every later query with `now()`.
- *Chosen:* a query keeps the source's time, like its snapshot, and is PostgreSQL's answer at that time. Its policies had that time under every option.
  A write, which stores the time, fails with 0A000 if another statement of the transaction reads `now()` too, before or after.

**Rejected.** Holding one private transaction for the session would give writes the right `now()` for free, but takes a connection for each idle block.

**Test.** `TransactionTimeTest` runs the same transactions on a node and on PostgreSQL, with pgJDBC in both protocols, psycopg 2 and 3. PostgreSQL refuses a
time zone with seconds, so midnight cannot be moved close enough for a fast test; `RelativeDaysTest` uses an earlier transaction time instead.

## A stored `now()` beside a source's clock

Letting every query of such a table run inside a block brought a wrong answer back: after `CREATE TEMP TABLE y AS SELECT now() t`, the condition `y.t = now()` in a join with that table
matched no row. The query is now refused if it calls `now()` and reads a temporary table after a write of its transaction has read the clock. Refusing after any earlier `now()` would
catch ordinary reports with auto-commit off.

Two indirect forms remained: a join of a stored `now()` with the view's own time column, and a stored copy of that column compared with a later `now()`. Both matched no row. One rule now covers
all three: two times can meet only in temporary tables, so a statement that uses those must have the time that its transaction has stored. Each read of a source's clock counts as a new time.
A table that reads the clock only in a policy cannot return it, and does not count unless the statement calls `now()`. Otherwise, copying keys from a table with an expiry policy and joining them back would fail
with auto-commit off.
