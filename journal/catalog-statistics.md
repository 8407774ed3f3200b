# Stale and missing statistics

The import trusted `relpages` and `reltuples`, and the poll noticed only ANALYZE. A table that had grown 100-fold kept its old row
count, and its histograms lacked every recent date and key.

## Decision

The gateway scales the rows by the size of the files, checks them against the cumulative counters, and summarizes a bounded page sample
of each table whose statistics are missing or contradicted.
