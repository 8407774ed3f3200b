# exactness-19: a node used the automatic cast in place of a source's own

**Found by** an independent test of the fix of sources-22.

**How it showed.** With a cast to `bpchar`, and with any cast in a query that reads no source.

**Cause.** The catalog names that type `character`. Only distributed plans were checked. Domains over such a type were not checked either.

**Fix.** Both names match, domains count as their base type, and a query without sources is refused with 0A000.

**Open.** `UPDATE`, `DELETE`, defaults and checks of a temporary table run as the client's text, without an algebra to check, and use the automatic
cast. No fix was tried. A raising cast on the node would change the tree of every query with that cast, and one inside the write's transaction would
make all users' writes wait for each other.

**Test.** `SourceSemanticsTest.userDefinedCastKeepsItsValueOrIsRefused`; `updateOfATemporaryTableDoesNotIgnoreAUserDefinedCast` is an expected failure.

**Cost.** The refused queries.
