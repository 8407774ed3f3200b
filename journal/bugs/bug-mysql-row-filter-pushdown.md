# A row filter of two sources lost MySQL's aggregate and `LIMIT` pushdown

**Found by** an independent test of the fix for [hidden rows](bug-mysql-hidden-rows.md), which had caused it.

**How it showed.** Under `branch IN (SELECT ... FROM pg.managers)`, a grouping or `LIMIT` that returned a text or date fetched every visible row.

**Cause.** The check for unmappable values stood directly above the barrier, and nothing moves below a check. A column was also checked inside the barrier if only the other side of its comparison had a function.

**Fix.** Grouping keys and the columns that a `LIMIT` does not sort by are checked above that operator. Only a function's own arguments are checked inside the barrier.

**Open.** `min` or `max` of a date, and a top-N by a date or text, still fetch the visible rows, because a node must not order markers.

**Test.** `MySqlPushdownTest.checksValuesAboveAGroupingOrLimit`. Its first version required the source to evaluate the operator. Over 90,000 rows on loopback, the cost model chose that only in some runs, so the test also accepts a check above a node's operator.
