# Omitting `shared_queries` turned off the result cache

**Found by** a review of the design.

**How it showed.** Without that remedy, which a known issue recommends omitting, `crosswind.max_staleness_ms` never returned a cached result.

**Cause.** Both use one key, which was computed only for sharing.

**Fix.** A query that allows a stale result gets its key in any case, and a group of its own if sharing is off.

**Test.** `CachedResultTest.cachesResultsWhileEqualQueriesAreNotShared`.
