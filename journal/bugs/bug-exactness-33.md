# exactness-33: the literal 'now' in a source's view was later than `now()`

**Found by** an independent test of recent fixes.

**How it showed.** `at <= now()` was false for views with `coalesce(x, 'now')::timestamptz`, `'now'::varchar::timestamptz` or `'[now,)'::text::tstzrange`.

**Cause.** Only a `text` constant that was one word and the cast's whole operand got the query's time.

**Fix.** `varchar` and `bpchar` constants get it too. A word that reaches the cast through COALESCE, CASE or `||` counts as a call of `now()`
(bug-exactness-50.md).

**Open.** The pattern follows neither a word that reaches the cast as a column or through a function other than a case conversion or trim, nor one beside expressions that are over four levels deep. Those have the
time of their stage, like a stored word (bug-clients-64.md).

**Test.** `CasesTest` with `cases/clock-words.sql`.

**Cost.** If the view's definition cannot replace it, a query that reads it twice, or calls `now()` away from its rows, fails with 0A000.
