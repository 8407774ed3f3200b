# optimizer-5: a nullable subquery's column was evaluated for unmatched rows

**Found by** an independent test of the optimizer.

**How it showed.** `delivered - concat(year, '-', month, '-01')::date` failed with 22007 above a LEFT JOIN.

**Cause.** The value moved above the join because one operand was strict. The other one then ran on NULLs.

**Fix.** It moves only if each operation that can fail is itself skipped for NULLs.

**Test.** `CasesTest` with `cases/guards.sql`.

**Cost.** None expected; not measured.
