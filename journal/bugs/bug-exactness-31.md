# exactness-31: clock words were replaced in values that are no dates

**Found by** an independent test of recent fixes.

**How it showed.** A cast to the composite `daten.memo` turned "ship now" into "ship" and a timestamp. `'10:00 tomorrow'::text::timestamp` failed with 22007.

**Cause.** The fix of clients-64 took each type whose name starts with `date` for a date. It also wrote dates with hyphens, which PostgreSQL rejects after a time.

**Fix.** Only built-in types match, and dates are written as `YYYYMMDD`.

**Test.** `CasesTest` with `cases/clock-words.sql`.

**Cost.** None.
