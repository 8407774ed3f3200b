# exactness-33: the literal 'now' in a source's view was later than `now()`

**Found by** an independent test of recent fixes.

**How it showed.** `at <= now()` was false for views with `coalesce(x, 'now')::timestamptz`, `'now'::varchar::timestamptz` or `'[now,)'::text::tstzrange`.

**Cause.** Only a `text` constant that was one word and the cast's whole operand got the query's time.

**Fix.** `varchar` and `bpchar` constants get it too. A view or policy with the word elsewhere in a cast's operand counts as reading its source's
clock, so the query uses that time.

**Open.** The pattern follows neither a word that reaches the cast as a column, nor one beside expressions that are over four levels deep. Those have the
time of their stage, like a stored word (bug-clients-64.md).

**Test.** `CasesTest` with `cases/clock-words.sql`.

**Cost.** A query that reads such a view twice, or calls `now()` away from its rows, fails with 0A000.
