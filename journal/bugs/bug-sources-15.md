# sources-15: a role with `SET role` could neither fence nor yield

**Found by** an independent test of the source connectors.

**How it showed.** A paused gateway was never replaced, and `ALTER TABLE` waited for a whole statement.

**Cause.** Acting as its group, the session may not see or end the sessions of its login role.

**Fix.** Control connections run `SET ROLE NONE`. They return to the role's own setting for table checks, whose hashes depend on privileges. Workers keep the setting.

**Test.** `SourceConnectionTest.fencesAndYieldsLocksIfTheRoleActsAsItsGroup`.

**Cost.** None.
