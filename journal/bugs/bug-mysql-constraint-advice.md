# `check` advised a constraint that proves nothing at MariaDB

**Found by** an independent test of ordinary use.

**How it showed.** For a group's MariaDB member, `check` printed PostgreSQL's `CHECK`, and repeated the advice after it was added.

**Cause.** A member without declared values did not ask its driver for the advice.

**Fix.** It does: MySQL gets its own constraint, and MariaDB the remedies that need none.

**Test.** `MySqlSourceTest.advisesOnlyAConstraintThatProvesAGroupMembersValues`.
