# clients-133: a join to a temporary table with a NOT NULL domain fails at the source

**Found by** an independent test of temporary tables. 0.2.0 passes the case.

**Symptom.** `items LEFT JOIN t` fails with 23502 if the temporary table `t` has a column of a NOT NULL domain, even if `t` is empty. An inner join fails if `t` stores an outer join's NULL.

**Cause.** A temporary table's rows are text with a cast to each column's type. The cast went to the source with the join, and the source checked the constraint that a node omits.

**Fix.** A cast to a domain with an omitted constraint, or to a domain over one, runs on a node.

**Test.** `DerivedTypesTest.joinsATemporaryTableWithANotNullDomain`. `joinsATemporaryTableWithANullFieldOfANotNullDomain` covers a composite type, which did not have the bug.

**Cost.** Expressions and aggregates over such a column run on a node, so a query can transfer more rows. This was not measured.
