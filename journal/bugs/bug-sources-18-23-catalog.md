# sources-18, sources-23: five valid reads always failed

**Found by** an independent test of sources and their schemas.

**Symptom.** A `citext` value in another case violated its partition's `values`, and a mapped column that named its partitioned
table failed in chunks (sources-18). A LATIN1 domain's check failed on a node, a table that moved to `public` was 42P01, and
`char(2)` did not widen to `char(5)` (sources-23).

**Cause.** In that order: `IN` found text's operator; a chunk lacked its parent's name; every immutable check counted as portable;
a binding outlived its table; two types were missing from a pattern.

**Fix.** The guard also compares arrays, which use the type's own equality. A chunk has its parent's name as alias. A source
without the logical locale omits the checks that depend on it. An unconfigured name follows its only table into `public`. `char`
and `interval` widen.

**Test.** `SchemaImportTest`, one method for each.

**Cost.** A cast to a domain with an omitted check is refused.

## A view's column named like a system column

A source view with a column such as `xmin` (sources-18) was unavailable, because the private PostgreSQL had a table in its place. Such a
relation is now an empty view there. `SourceSemanticsTest.viewWithSystemColumnNamesFollowsItsDefinition` tests it. No cost is expected.
