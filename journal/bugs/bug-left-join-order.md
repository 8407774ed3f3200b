# left-join-order: a left join's condition failed on rows that an earlier join removes

**Found by** the generator of `preconditions.sql`.

**How it showed.** `a JOIN b ON ... LEFT JOIN c ON c.id = f(a.x)` failed with 22003 or 0A000 where PostgreSQL answered.

**Cause.** The private PostgreSQL, or a source, evaluated the left join first. That is legal, but the plan without rewrites is the last retry,
and had the same order. The 0A000 of an invalid unit of `date_trunc` was not retried at all.

**Fix.** In that plan, such a condition reads a column of each table to its left (`LateConditions.preserveJoinOrder`). A barrier would also
keep WHERE from the scans, and so cause other errors. A permanent 0A000 is retried like a data error, and so is 42601,
which a later run found for an invalid `tsquery`.

**Test.** `SourceSemanticsTest.leftJoinConditionDoesNotFailOnRowsThatAnEarlierJoinRemoves`;
`StageErrorTest.syntaxErrorInTheValueOfAnExcludedRowIsRetried`.

**Cost.** A query that fails with 0A000 or 42601 while it runs is tried up to three times. Not measured.
