# access-10: listings showed metadata of ungranted tables

An independent test of access control found it. Comments, enum labels and statistics rows were visible, and a
record with `makeaclitem` printed the roles of a source.

**Cause.** Only eight catalogs were filtered, and the function was pushed down because it is immutable.

**Fix.** `pg_description`, the comment functions, `pg_depend` and the table statistics omit ungranted tables.
`pg_enum` has only the types of readable columns. Functions that return `aclitem` run on the node.

**Test.** `CatalogQueryTest#hidesCommentsLabelsAndStatisticsOfUngrantedTables`.

`PortabilityTest` covers `aclitem`.

**Cost.** A user without all grants cannot join those catalogs with source tables.
