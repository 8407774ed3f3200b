# A LIMIT above a filtered function took another row (open)

**Found by** the comparisons for the fix of [exactness-80](bug-exactness-80.md).

**How it showed.** `SELECT n FROM unnest(tags) n WHERE (SELECT count(*) ...) > 0 LIMIT 1` returned a later element than PostgreSQL. SQL does not promise this order.

**Cause.** The subquery becomes a join, which reorders the elements, and a LIMIT gets no sort keys.

**Failed attempt.** The fix of [exactness-60](bug-exactness-60.md) gave it keys. That was undone for [exactness-72](bug-exactness-72.md), because the LIMIT no longer stopped early.

**Test.** None; it is [a stated limit](../review-sql-limits.md).
