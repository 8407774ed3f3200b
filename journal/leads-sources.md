# Verdicts on the leads about sources

The leads come from two independent tests of the source connectors.

| Lead | Verdict | Check |
|---|---|---|
| A C library without a version counts as equal | Fixed: bugs/bug-unversioned-libc.md | Unit test |
| A replica's libraries are never compared | Reproduced and fixed: bugs/bug-replica-collations.md | Run |
| A standby at a source's `url` has no lag | Reproduced and fixed: bugs/bug-operations-29.md | Run |
| A LIMIT takes a foreign table's rows before their transaction is checked | Closed by bugs/bug-sources-8.md: such rows leave only after the check | Read |
| The EXPLAIN that lists partitions is split by keys | Not possible: it runs through `executePart`, which does not split | Read |
| A view with `string_agg` or a floating-point sum counts as deterministic | Reproduced and fixed: bugs/bug-order-dependent-views.md | Run |
| The default locale changes while queries run | A node's stage checks its locale against the plan's (`StageAssumptions`), and the query is planned again | Read |
| A WAL receiver that lives briefly renews a standby's proof | Not reproduced in 75 s | Run |
| A table is missing from one of its `copies` | The table fails with 42P01, which names the source, until it is created again. That is kept: the other copies may be the outdated ones | `StageFailureTest.copyWithoutItsTableGivesAnErrorThatNamesItsSource` |
