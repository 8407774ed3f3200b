# `IN` on a `geometry`, and a PostGIS aggregate over no partition, failed

**Found by** an independent test of the connectors.

**How it showed.** `location IN (...)`, `name % ANY (...)` and `SELECT ST_Extent(area) FROM zones WHERE 1 = 0` failed with `0A000`.

**Cause.** The text of `ANY` names its operator with the private PostgreSQL's schema, so it never went to a source. Without a scan, no source was left to evaluate the aggregate.

**Fix.** `ScalarPrinter` gives such an operator the target's schema. `OperatorSimplifier` replaces the aggregate over an empty input with NULL, which each imported aggregate of PostGIS returns.

**Test.** `SourceFunctionTest.callsPostgisAtTheSource`, `callsPostgisAggregatesAtTheSource` and `comparesWithAnArrayByAnOperatorInAnotherSchema`.

**Cost.** None. These remain explicit errors: `IS DISTINCT FROM` and `NULLIF` cannot name an operator's schema. `ANY` on the padded side of an outer join does not move to the scan. `ll_to_earth` returns a domain whose checks call the extension, and the bodies of `earthdistance` 1.1 need the role's `search_path`, which only a statement with a view gets.
