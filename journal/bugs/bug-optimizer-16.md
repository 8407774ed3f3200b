# optimizer-16: direct arguments of WITHIN GROUP failed with 42803

**Found by** an independent test of the optimizer.

**How it showed.** `percentile_disc(c.fraction)` failed under `GROUP BY c.id`, as did a grouped expression.

**Cause.** They were translated like aggregated arguments, over the ungrouped rows.

**Fix.** They read the grouping keys, and the columns that a primary key determines become keys.

**Test.** `CasesTest` with `cases/grouping.sql`.

**Cost.** None expected; not measured.
