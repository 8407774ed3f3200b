# optimizer-31: a LATERAL subquery with a volatile condition or aggregate ran once

**Found by** an independent test of the optimizer's fixes.

**How it showed.** `LATERAL (SELECT o.id, sum(random()) FROM auditors)` had 1 distinct sum instead of 100.

**Cause.** The fix of optimizer-4 looked for volatile calls only in the select list.

**Fix.** It also looks in WHERE, HAVING, grouping keys and the arguments of aggregate and window calls, and puts its condition below the
aggregation.

**Test.** `CasesTest` with `cases/volatility.sql`.

**Cost.** None expected; not measured.
