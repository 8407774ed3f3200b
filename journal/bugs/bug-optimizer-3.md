# optimizer-3: a DISTINCT aggregate of an expression of the group key lost values

**Found by** an independent test of the optimizer.

**How it showed.** `count(DISTINCT email::text) ... GROUP BY email` on partitions of `citext` gave 1 instead of 3.

**Cause.** The partial step checked whether equal values can be told apart only for columns that were not yet keys.

**Fix.** It checks all keys. It is also omitted if grouping sets have a key that can only be hashed, which failed with 0A000 (engine-16,
case c).

**Test.** `CasesTest` with `cases/grouping.sql`.

**Cost.** Such aggregates fetch their rows. Not measured.
