# history-52, history-55: a takeover after midnight changed 'today'

**Found by** an independent check of clients' records under faults.

**How it showed.** `current_date` kept the day of the submission, while `'today'::date`, `'yesterday'` and such parameters moved by a day.

**Cause.** A takeover, or a restart after DDL, analyzes the text again, and PostgreSQL parses these words with its current time.

**Fix.** On a later day, `RelativeDays` first replaces each word with the submission's date. It asks PostgreSQL which words are dates: misspelled, only
those give 22007. So the same word in a text value stays. An independent test of the fix found that `'now'::date` moved too (history-55).

The search reads each string's decoded value, so escapes and continued strings hide no word. The lexer does not decode `U&'...'`,
so such a string with an escape fails with 40001 on a later day. For casts of a text value, see bug-clients-64.md.

**Test.** `MidnightTakeoverTest.takeoverAfterMidnightKeepsRelativeDays`, which failed without the fix, and `RelativeDaysTest`.

**Cost.** One more analysis for each such word, only across midnight. Not measured.
