# A visible row with an impossible date silently disappeared

**Found by** an independent test of the clients and connectors.

**How it showed.** Under any row filter, `WHERE extract(year FROM day) = 2024` succeeded without the row of `2024-02-30`. So did an administrator's `WITH` query over one table that was read twice.

**Cause.** The check and the user's condition shared one `WHERE`, and the private PostgreSQL ran the cheaper one first, on the marker. The barrier of a `WITH` query was taken for a policy's, because a policy replaces a bare scan by a barrier too.

**Fix.** A check has a barrier above it. The analyzer puts a projection over such a bare scan, so a `WITH` query's own barrier defers no error.

**Remains.** A user's own `OFFSET 0` cannot be told from a granted view, so its functions see the nearest day.

**Test.** `MySqlPushdownTest.failsIfAConditionComputesWithAVisibleImpossibleDate`.
