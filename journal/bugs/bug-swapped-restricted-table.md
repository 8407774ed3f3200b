# DDL gave restricted rows an existing name

**Found by** a tester of clients and connectors.

**How it showed.** After a swap of a restricted table with an equally defined one, a wildcard grant read the hidden rows until the next poll. Without indexes, no poll noticed either. `ATTACH PARTITION` and `INHERIT` had the same window, and a saved view read the other table.

**Cause.** A table's definition hash had neither its OID nor its parents. A parent's hash omits children that add nothing, so that new partitions fail no query.

**Fix.** The hash has both. Where a source's database has tables with policies, each statement of a query that reads a parent table or view without a policy also verifies their hashes in its snapshot (`PolicyProofs`). Hashing a parent's children instead would make every lookup linear in its partitions.

**Limit.** A restricted table's child that gains a second parent, or an input of a restricted view that does, is noticed by the next poll. So is a materialized view of the new parent, whose traits are those of a plain table.

**Cost.** The first query after a table's rebuild waits for an import. Those statements have one more catalog lookup for each restricted table of their source. Not measured.

**Test.** `PolicyGuardTest.existingNameNeverShowsRestrictedRows`.
