# optimizer-9: keys from two scans of a WITH query had to be in one of its rows

**Found by** an independent test of the optimizer.

**How it showed.** A join with pairs of hubs returned only the shipments whose origin was their destination.

**Cause.** Both keys were traced to the one shared dataset, and filters by one dataset are combined row by row.

**Fix.** Only the first scan of a shared dataset records lineage to it. That covers two range bounds too.

**Test.** `CasesTest` with `cases/key-filters.sql`.

**Cost.** A filter by a later scan's keys waits for its join. Not measured.
