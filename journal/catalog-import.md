# Importing and merging schemas

## Problem
Every node must plan against all sources without a remote call, while sources change, disagree with
each other or are down.

## Distribution
Only a source's gateway reads it, in one round trip. For 31 tables with statistics the import took
13 to 20 ms of source CPU and 48 kB, and the digest that detects a change took 2 ms and 0.2 kB. So the
digest is polled, at an interval that keeps it near 0.04% of a core, and nodes fetch a schema only when
its version is announced. The catalog is not in Raft: a stale one is harmless, because every statement
checks its tables' definitions (source-ddl-checks.md).

Polling alone left one gap: a query that names a new column failed in analysis, before any statement
could notice. An unknown name now triggers a rate-limited refresh of the sources that the text mentions.

## Decisions where sources disagree
The first version refused partitions of different types, gave extension types no operators and scanned partitions for stray
rows. catalog-mapping.md and catalog-proofs.md say what replaced that, and why.

## 300 sources: an attempt that measured the wrong thing
One node was given 300 sources of 10 tables that were all the same PostgreSQL server, with everything
on three cores of an overloaded machine. All 300 connected within 9 s, and a count over 300 partitions
was right. But health took 181 s and the query 7 to 32 s, because the cores were saturated: over 10
minutes the control connections used 1,225 s of CPU, or 0.64% of a core each, and the workers, which
import and poll, used 50 s. Load probes have a budget for each server, and 300 budgets are two cores.
A valid run needs separate servers with cores to match.
