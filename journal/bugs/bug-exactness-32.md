# exactness-32: `day = 'today'::text::date` fetched the whole table

**Found by** an independent test of recent fixes.

**How it showed.** It took 7 s on a million indexed rows, against 0.05 s for `'today'::date`.

**Cause.** The fix of clients-64 turned the constant into an expression that only a node evaluates.

**Fix.** A constant that is one word becomes a cast of the query's time, like `current_date`.

A longer text, such as `'yesterday 12:00'::text::timestamp`, reaches its source since the replacement is portable (bug-clients-64.md).

**Test.** `ClockWordPushdownTest`, and `cases/clock-words.sql` for the values.

**Cost.** None.
