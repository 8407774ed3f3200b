# exactness-52: clock words were missed in ordered-set aggregates and matched in JSON paths

**Found by** an independent test of recent fixes.

**How it showed.** 'now' from `mode() WITHIN GROUP` differed from `now()`. `(payload #>> '{today}')::date` over a view that reads its source's clock failed with 0A000.

**Cause.** The fix of exactness-30 followed only an aggregate's direct arguments, but every argument of a function.

**Fix.** `RelativeTimeLiterals` follows the keys of WITHIN GROUP, and skips JSON keys and paths.

**Test.** `CasesTest` with `cases/clock-words.sql`.

**Cost.** Not measured.
