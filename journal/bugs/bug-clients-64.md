# clients-64: `'now'` and `'today'` that are cast from text had the time of their stage

**Found by** an independent test of the SQL clients.

**How it showed.** `'now'::text::timestamptz - now()` was 0.2 to 2 s. Across midnight, `$1::text::date` with 'today' was not `current_date`.

**Cause.** The cast reads the transaction time of the PostgreSQL that evaluates it.

**Fix.** `ClockWords` replaces the four words with the query's time before the cast, if its operand has a constant or parameter with one, or derives
from one. bug-exactness-30.md to bug-exactness-32.md describe three regressions of its first form.

A stored word kept its stage's time, because only a node could evaluate the replacement. It now uses the collation "C", so it runs at sources,
and covers each cast of a column's text. One match for the letters o and y skips the four replacements.

**Open.** A stored word is not replaced in a cast inside a source's view, in a cast of a text array, or if the query reads a table with its source's clock.
There, any cast from text would count as a second clock and fail the query.

**Test.** `CasesTest` with `cases/clock-words.sql`, and `SourceSemanticsTest.storedClockWordHasTheTimeOfTheQuery`, which failed without the fix.
`storedClockWordInAViewHasTheTimeOfTheQuery` is expected to fail.

**Cost.** The operand is evaluated twice, with one pattern match: a filter on a million such casts took 0.56 to 1.02 s, against 0.53 to 0.65 s through a view (five runs each).
The cast stays on a node if the source has other rules for the session's time zone.
