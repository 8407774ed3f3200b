# A renamed column or table lost its policy where the import had no identity

**Found by** a review of the fix for [reused names](bug-policy-reused-names.md).

**How it showed.** After `RENAME number TO old_number` and a new `number`, restricted users read the stored values: at a MySQL source, below a view that was defined anew, and after the source's role had lost its right to the table for one import. A wildcard granted a restricted MySQL table under a new name, or through a second spelling of its host.

**Cause.** The history needed one OID and column numbers in two successive imports. Only PostgreSQL sources were matched across spellings.

**Fix.**

- A source's state keeps the last 1,000 tables that have left its import, and a returning table continues its history.
- A view inherits the column renames of the tables that it reads.
- Without an identity, `PossibleRenames` compares the definitions. A column needs a mask if it took a masked column's position, or if it is new, has that column's type, and the masked name has moved or is beside it. A MySQL table that acquires a restricted table's column names needs an exact grant.
- Two MySQL sources have the same table if the names of the database and the table are equal. That also covers replicas, which a server's ID would not.

Refusing every new column was rejected: each `ADD COLUMN` would fail the restricted users' queries.

A MySQL column that is renamed and moved has [a stricter rule](bug-mysql-renames.md).

**Cost.** A column that is added at a masked column's position, or beside it with its type, fails restricted users with 55000 until it has a mask. Equal names on unrelated MySQL servers ask for an exact grant.

**Test.** `MySqlPolicyTest`, `RenameHistoryTest`, and three tests of `PolicyGuardTest` named `columnThatIsRenamed...`.
