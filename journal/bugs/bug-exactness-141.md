# exactness-141: a volatile value in `LATERAL (VALUES ...)` was evaluated once

**Found by** an independent test of clients and SQL. 0.2.0 has the bug.

**How it showed.** `FROM orders o, LATERAL (VALUES (gen_random_uuid(), o.order_id)) v` had one UUID for 1,000 orders. So did an uncorrelated branch of a correlated `UNION`.

**Cause.** Once its correlated value was moved or pruned, the list had no free variable, and `PostgresPlanner` made it a stage, which runs once. The condition that keeps a volatile query correlated is above the list.

**Fix.** `VolatileValues` makes each volatile value of a correlated `VALUES` list, and of the select lists of a correlated `UNION`, read the outer columns in a `CASE` whose condition is always true.

**Test.** `CasesTest` with `cases/volatility.sql`.

**Cost.** One `num_nulls` call for each such value and outer column. A branch with such a value is evaluated for each outer row.

**Still open.** Other uncorrelated volatile parts of a correlated subquery can be evaluated once: a subquery in its `FROM`, or a `UNION` branch's condition, window or set-returning call. Whether PostgreSQL repeats them depends on its plan, because it may materialize them. No fix was tried. `VolatileValuesTest` has an expected failure.

**Closed by a refusal.** `VolatileValues.checkInputs` refuses an input that calls a volatile function and has no outer reference, below an operator that has one. A `WITH` query is exempt, because PostgreSQL evaluates it once under every plan. This catches `EXISTS` over an inline `ORDER BY random() LIMIT n`; the error names `WITH`. `volatility.sql` has both sides.
