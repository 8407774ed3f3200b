# history-60: DDL during a query put a whole row's values under other column names

**Found by** an independent check of clients' histories.

**How it showed.** `jsonb_agg(m)` returned `{"seq": 1, "price": 17679}` for `{"seq": 17679, "slot": 1}` if the table was altered, or the saved view recreated,
before the node's stage ran. Other changes gave 42846 or 42704.

**Cause.** The private PostgreSQL resolves a row type by name when the stage runs. `StageAssumptions` compared only imported types and collations.

**Fix.** It also carries the columns of each table and view whose row type the stage names, in an appended field. A node with other columns fails the stage, and
the coordinator analyzes the query again.

**Test.** `RowTypeChangeTest`.

**Cost.** Such a query restarts, or fails with 40001 if it has sent rows. The coordinator scans the text of each node's stage once; not measured.
