# exactness-50: a view with a clock word below a cast lost the query's `now()`

**Found by** an independent test of recent fixes.

**How it showed.** Two views with `now()` and `(payload->>'today')::date` or `(CASE WHEN mode = 'ship now' THEN day END)::date` had different times.
A self-join of such a view failed with 0A000, even if it read no clock.

**Cause.** The fix of exactness-33 matched any constant below a cast, and dropped the view's definition, so that `now()` was not bound either.

**Fix.** `ClockViews` follows a word only through COALESCE, results of CASE and `||`. That was later replaced by the one rule in bug-clients-64.md.

Later, case conversions and trims were added, as in `lower('NOW')::timestamptz`.

**Open.** A word that reaches its cast through another function or a subquery has the time of its stage. A deparsed definition lacks the operand's type,
so binding those would rewrite each cast to a date, also of an indexed timestamp; that was not built.

**Test.** `CasesTest` with `cases/clock-words.sql`; `CasesTest#bindsAClockWordThroughASubqueryInAView` for the open part.

**Cost.** Up to four `regexp_replace` calls per row for such a cast; not measured.
