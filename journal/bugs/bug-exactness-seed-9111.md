# Seed 9111: a join on `= ANY (ARRAY[a, b])` timed out on a node

**Found by** the general generator, as one of three timeouts under forced switches.

**How it showed.** The query with plan seed 416543 took over 25 s on saturated cores, under its chosen plan too. PostgreSQL needs 0.2 s.

**Cause.** A node indexed the columns of a join on an OR of equalities, but not of this form of it, so it compared all pairs of rows.

**Fix.** It also indexes the left side of `= ANY`, if the array comes from another input. The query takes 1 s under its chosen plan, and 1 to 7 s under that seed.

**Test.** `FeedAnalysisTest`.

**Open.** Another join of this form still exceeds 5 s with `crosswind.disabled_rewrites = 'all'`; its plan was not inspected.
`CasesTest.joinsOnAnArrayWithinTheTimeoutUnderEveryPlan` shows it on some runs only, so a failure aborts that test.

**Cost.** The input of such a join is loaded into a table and indexed; not measured.

**The other two timeouts** repeat, and come from `crosswind.random_plan_seed`, which ignores costs. Both queries take 1 s under their chosen plans. They have no test.

| Plan seed | The stage that was running after 17 s | Its estimate |
|---|---|---|
| 441490 | A source joined on the negation of an OR's first operand, and had sent 11 million rows | 421 s |
| 820685 | A source ran a lateral subquery for 11,092 input rows | 45 s |
