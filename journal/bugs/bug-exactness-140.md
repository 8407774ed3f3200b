# exactness-140: a volatile field of a row constructor was evaluated once

**Found by** an independent test of clients and SQL. 0.2.0 has the bug for anonymous rows.

**How it showed.** `count(DISTINCT (ROW(gen_random_uuid(), 1)).f1)` was 1 for 1,000 rows, and `INSERT INTO tokens SELECT (ROW(gen_random_uuid(), 'order')::tokens).*` stored one UUID 1,000 times in a temporary table. A set-returning field failed.

**Cause.** `RowValues` selects a record's field, and names a record's fields, in a scalar subquery. PostgreSQL evaluates it once if it reads no column.

**Fix.** A field of a volatile or set-returning constructor is that field's expression, as in PostgreSQL. For the subqueries that remain, `VolatileValues` adds a volatile column to the operator's inputs, and makes each volatile operand read it.

**Test.** `CasesTest` with `cases/volatility.sql`, `SessionEquivalenceTest#matchesPostgres` and `VolatileValuesTest`.

**Cost.** One `clock_timestamp()` for each input row of such an operator, which keeps a join with such a condition at a node. A whole row of a temporary table's type with a set-returning field is refused (0A000); it was NULL for an empty set, and failed for more than one element.
