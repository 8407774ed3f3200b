# exactness-19: a node used the automatic cast in place of a source's own

**Found by** an independent test of the fix of sources-22.

**How it showed.** With a cast to `bpchar`, and with any cast in a query that reads no source.

**Cause.** The catalog names that type `character`. Only distributed plans were checked. Domains over such a type were not checked either.

**Fix.** Both names match, domains count as their base type, and a query without sources is refused with 0A000.

**Temporary tables.** Their writes run as the client's text, without an algebra to check, and still used the automatic cast. So did `INSERT ... VALUES`,
`ON CONFLICT`, `COPY ... WHERE` and `ALTER COLUMN ... TYPE`. `SourceCastCheck` now analyzes the statement as the body of a temporary function, reads that
tree and those of the table's definition, and fails with 0A000 if one has such a cast. A write that only stores or compares the type's values still runs.
Two other designs were rejected without being built. A raising cast on the node would change the tree of every query with that cast, and one inside the
write's transaction would make all users' writes wait for each other.

**Test.** `SourceSemanticsTest.userDefinedCastKeepsItsValueOrIsRefused`, `updateOfATemporaryTableDoesNotIgnoreAUserDefinedCast` and
`writeOfATemporaryTableIsRefusedOnlyIfItNeedsAUserDefinedCast`.

**Cost.** The refused queries and writes, even if the source's function agrees with the automatic cast. While any source has such a cast, each write
takes one more transaction of the private PostgreSQL. Not measured.
