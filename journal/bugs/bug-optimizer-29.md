# optimizer-29: a domain over an array became NULL under GROUP BY of a primary key

**Found by** an independent test of the optimizer's fixes.

**How it showed.** `SELECT o.id, o.tags, count(*) ... GROUP BY o.id` returned NULL for every `tags`.

**Cause.** Such a column is carried as the first element of `array_agg`. Only a type whose name ends in `[]` was first wrapped in a record,
so the domain gave an array of two dimensions.

**Fix.** Every domain is wrapped too.

**Test.** `CasesTest` with `cases/grouping.sql`.

**Cost.** None expected; not measured.
