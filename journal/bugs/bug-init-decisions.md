# `init` left a member out, and took copies for partitions, without a word

**Found by** an independent test of the operator's tasks.

**How it showed.** A database that matched the pattern but lacked a grant was left out of its group, so totals missed its rows. Four copies of which one had a further row became partitions, so a join returned each row four times.
Over PostgreSQL and MariaDB, a `boolean` or `char(3)` column gave a file that `check` rejected.

**Cause.** Groups were formed only by similar tables. Differing rows had no note. Columns without a common type were cast to text, which a MySQL source cannot do.

**Fix.** A match that only lacks tables stays in its pattern's group, where they fail queries. `init` names every source without tables or outside its group, every table that only a minority has, and every table whose rows it combines without a partition column.
It singles out those with equal rows in some sources. Only PostgreSQL sources get casts, to the MySQL type.

**Drifted copies.** Sums of row hashes cannot tell them from partitions, so the lowest and highest hash are compared too: tables that share most rows almost surely share one of them. Such an entry gets `copies: undecided`, which no node loads.
Choosing copies would be as wrong for partitions that started from the same rows. A copy whose files are empty is not read while another has rows, so a new member serves only once its load has begun; nothing shows that a load is complete.

**Open.** A table of the same name that an entry does not list is missing from its totals, with a warning, like a table that was never attached in PostgreSQL. `IncompleteCatalogTest.totalDoesNotSilentlyOmitAnUnlistedPartition` and `partlyLoadedTableDoesNotServeAsACopy` are expected to fail.

**Cost.** An unrelated empty database that matches a pattern now fails the group's queries until it is removed from the file; `postgres` is exempt.

**Test.** `InitAndCheckTest.initKeepsAMemberWithoutTablesAndNamesATableWithRepeatedRows`, `initWritesNoFileThatTakesDriftedCopiesForPartitions`, `initRecognizesTwoCopiesOfWhichEachHasDrifted`, `IncompleteCatalogTest.emptyTableDoesNotServeAsACopy`, `MySqlSourceTest.initializesAndChecksAConfiguration`.
