# optimizer-30: independent `random()` columns got one value

**Found by** an independent test of the optimizer's fixes.

**How it showed.** Two such columns were equal beside an unused `row_number() OVER (ORDER BY random())`, or under DISTINCT ON without ORDER
BY.

**Cause.** The fix of optimizer-18 reused a volatile key everywhere. PostgreSQL does so only if its plan has a later projection.

**Fix.** A volatile key is reused only after a sort, or after a window that PostgreSQL evaluates. The first fix asked only whether the parent
query names the window's result, which was wrong below another subquery, a join, UNION ALL, EXISTS or a view. The translation now leaves a
placeholder, which `VolatileWindowKeys` resolves on the whole query by PostgreSQL's rules for unused outputs. A later test found that a use
in `n > 0 OR true` still counted (optimizer-33), so constants are now folded first. A use that only PostgreSQL's join removal, or its folding of
a call that the planner cannot evaluate, deletes still counts; those depend on its plan.

**Test.** `CasesTest` with `cases/volatility.sql` and `cases/volatile-window-keys.sql`.

**Cost.** One more traversal of each query; not measured.
