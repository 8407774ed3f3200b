# optimizer-6: stages that differed in NULL and 'null' had one ID

**Found by** an independent test of the optimizer.

**How it showed.** Both branches of a UNION ALL returned the string.

**Cause.** The ID hashes the operation's text, in which the two constants looked alike.

**Fix.** Constants and templates print the lengths of their texts. The hash also covers the inputs' types.

**Test.** `CasesTest` with `cases/null-constants.sql`.

**Cost.** None expected; not measured.
