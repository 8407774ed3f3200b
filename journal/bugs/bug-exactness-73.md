# exactness-73: a cast of a subquery's text to a date was 5 to 10 times slower

**Found by** an independent test of recent fixes.

**How it showed.** `day > (SELECT value FROM settings)::date` took up to 2.4 s for 400,000 rows, instead of 0.3 s.

**Cause.** `RelativeTimeLiterals` cannot repeat a subquery in its guard, so each row ran four `regexp_replace` calls.

**Fix.** If the text is uncorrelated and not volatile, the replacement is a subquery too, which PostgreSQL evaluates once.

**Failed attempt.** The subquery alone changed nothing, because `ExpressionSimplifier` inlined it.

**Test.** `ClockWordPushdownTest`, which failed without the fix, and `cases/clock-words.sql`.

**Cost.** None known. A correlated subquery still has the replacement for each row.
