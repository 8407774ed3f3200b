# access-lead-domain: a source's domain constraint ran as a superuser's script

An independent test of access control found it. It was a lead from reading the code. No text that a PostgreSQL
source deparses is known to exploit it; a catalog with a second statement in a constraint did.

**Cause.** All type definitions ran through the simple protocol.

**Fix.** A domain is created through the extended protocol, which accepts one statement. Creating it evaluates
no constraint.

**Test.** `QueryAnalysisTest#runsNoFurtherStatementInConstraintOfDomain`.

**Cost.** None.
