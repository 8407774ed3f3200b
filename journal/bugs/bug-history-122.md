# history-122: during a schema change, a whole row's values appeared under other column names

**Found by** an independent check of clients' histories.

**How it showed.** With 50 views and repeated `ALTER TABLE shape DROP a, ADD a text`, 8 of 746 answers to `to_json(s)` had two values swapped.

**Cause.** A schema change commits each object separately, and the node's catalog was replaced only after the last view. Until then, a stage passed its
checks against the previous catalog while PostgreSQL used the new row type, imported type or collation.

**Fix.** `LocalDatabase` publishes a pending catalog before the DDL, and each view's new columns before their commit. A stage must agree with both catalogs.
It takes no lock, so it cannot deadlock with the DDL. A stage that fails with 42704 during a change, because a view is dropped and not yet recreated, is planned again.

**Test.** `ConcurrentSchemaChangeTest`.

**Cost.** A stage that uses a changed object restarts from the change's start instead of its end. Each check runs twice during a change.
