# operations-34: a table failed while nodes had different expressions

**Found by** an independent test of the operator's tools.

**Symptom.** A node whose `columns` differed from the gateway's answered 57P03.

**Cause.** The gateway described only the expressions of its own file.

**Fix.** A node sends the declarations that it lacks with its request for the source's state, and the gateway keeps them for an
hour. While the primary is down, a replica describes them. That also covers DDL just before the
primary stops, which an independent test of migrations found as sources-40.

**Test.** `MixedConfigurationTest.eachNodeAppliesTheExpressionsOfItsOwnFile`,
`OpenClusterBugsTest.replicaServesAnExpressionThatIsAddedWhileThePrimaryIsDown`.

**Cost.** Not measured; none is expected.
