# clients-64: `'now'` and `'today'` that are cast from text had the time of their stage

**Found by** an independent test of the SQL clients.

**How it showed.** `'now'::text::timestamptz - now()` was 0.2 to 2 s. Across midnight, `$1::text::date` with 'today' was not `current_date`.

**Cause.** The cast reads the transaction time of the PostgreSQL that evaluates it.

**Fix.** `ClockWords` replaces the four words with the query's time before the cast, if its operand has a constant or parameter with one, or derives
from one. bug-exactness-30.md to bug-exactness-32.md describe three regressions of its first form.

**Open.** A word that is stored in a table or computed still has its stage's time. Rewriting every cast from text
would keep all of them from the sources, at four pattern matches for each row; that was not tried.

**Test.** `CasesTest` with `cases/clock-words.sql`. `SourceSemanticsTest.storedClockWordHasTheTimeOfTheQuery` is an expected failure.

**Cost.** The rewritten casts run on a node. Not measured.
