# clients-64: `'now'` and `'today'` that are cast from text had the time of their stage

**Found by** an independent test of the SQL clients.

**How it showed.** `'now'::text::timestamptz - now()` was 0.2 to 2 s. Across midnight, `$1::text::date` with 'today' was not `current_date`.

**Cause.** The cast reads the transaction time of the PostgreSQL that evaluates it.

**Fix.** `RelativeTimeLiterals` replaces the four words with the query's time before the cast, if its operand has a constant or parameter with one, or derives
from one. bug-exactness-30.md to bug-exactness-32.md describe three regressions of its first form.

A stored word kept its stage's time, because only a node could evaluate the replacement. It now uses the collation "C", so it runs at sources,
and covers each cast of a column's text. One match for the letters o and y skips the four replacements.

An array of text is cast through its own text. Beside a table with its source's clock, a replacement would count as a second clock and fail every cast from text. There,
a stored word is replaced with a message, so that the cast fails. That is 22007, not 0A000, because only a node can decode a raised error, and the cast would no longer run at the source.

**Source views.** A parser of deparsed SQL followed a word through `COALESCE`, `CASE`, `||` and some functions, and each review found another path. It is deleted. A view
that casts one word directly still gets the query's time. Any other view with a cast from text to a time and such a word in any constant has its source's clock (bug-K8.md).
That also catches a view with the label `'today'` and an unrelated cast, if a query reads it twice, or calls `now()` where the view's scan cannot supply it.

**Limit.** No catalog shows that a view casts a stored word. It has the time of its statement at the source.

**Test.** `SourceClockTest`, `CasesTest` with `cases/clock-words.sql`, and `SourceSemanticsTest.storedClockWordHasTheTimeOfTheQuery`.

**Cost.** The operand is evaluated twice, with one pattern match: a filter on a million such casts took 0.56 to 1.02 s, against 0.53 to 0.65 s through a view (five runs each).
The cast stays on a node if the source has other rules for the session's time zone.
