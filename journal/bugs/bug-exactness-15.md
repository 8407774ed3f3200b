# exactness-15: a merged subquery's collation became explicit

**Found by** an independent test of exactness.

**How it showed.** `a || b` of a subquery's columns with `COLLATE "C"` and `COLLATE "POSIX"` failed with 42P21. With one such column and
a table's, `a < b` returned rows where PostgreSQL fails with 42P22.

**Cause.** Outside its subquery a collation is implicit, but the merged text has the clause. Operands were given their operation's collation,
which made that harmless unless a conflict left the operation without one.

**Fix.** Each collated operand of such an operation becomes `(ROW(x COLLATE c)).f1`. A field's collation is implicit, so the conflict
remains. A scalar subquery would do that too, but changes how often a volatile operand runs.

**Test.** `CasesTest` with `cases/collations.sql`.

**Cost.** Those operations no longer run in Java. Not measured.
