# Seed 9100: a later sort key failed on a row beyond the LIMIT

**Found by** the general generator.

**How it showed.** `SELECT (SELECT ...) AS c FROM t15 ORDER BY key_int8 DESC, c LIMIT 2` failed with 21000 under `crosswind.disabled_rewrites = 'all'`. A similar query failed under forced switches.

**Cause.** The reference reads an index and sorts incrementally, so it evaluates `c` only for the first rows. With `enable_incremental_sort = off` it fails too. A node's copy of the table has no index.

**Fix.** Without `fallible_pushdown`, as in the retry after such an error, `LateConditions` applies the LIMIT with ties to the leading sort keys before it evaluates a later key that can fail. The leading keys must be columns, and the LIMIT a constant.

**Test.** `CasesTest` with `cases/guards.sql`, which failed without the fix.

**Cost.** Such a retry sorts its first rows twice. First attempts keep their plans.
