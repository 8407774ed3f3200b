# optimizer-30: independent `random()` columns got one value

**Found by** an independent test of the optimizer's fixes.

**How it showed.** Two such columns were equal beside an unused `row_number() OVER (ORDER BY random())`, or under DISTINCT ON without ORDER
BY.

**Cause.** The fix of optimizer-18 reused a volatile key everywhere. PostgreSQL does so only if its plan has a later projection.

**Fix.** A volatile key is reused only after a sort, or after a window whose result the parent query reads. A result that only a more
distant query leaves unread still counts as read.

**Test.** `CasesTest` with `cases/volatility.sql`.

**Cost.** None expected; not measured.
