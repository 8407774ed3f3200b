# optimizer-18: a set-returning window key was expanded twice

**Found by** an independent test of the optimizer.

**How it showed.** `SELECT upper(unnest(tags)), count(*) OVER (PARTITION BY unnest(tags))` gave 9 rows instead of 3.

**Cause.** PostgreSQL reads a computed key wherever a later expression repeats it; the translation did not.

**Fix.** It now does, for set-returning and volatile keys. That also fixes `SELECT random(), random() ... ORDER BY random()`, which had two
values.

**Test.** `CasesTest` with `cases/windows.sql` and `cases/volatility.sql`.

**Cost.** None expected; not measured.
