# Verdicts on the leads about execution on the nodes

The leads come from an independent test of execution, a review of its finds' causes, and a later test of exactness.

| Lead | Verdict | Check |
|---|---|---|
| An underestimated `EXISTS` runs for over 30 s under a forced plan | Speed only, under a test setting. One such query was exact under the chosen plan; forced plans were not tried. bugs/bug-K33.md has the related timeouts. | Run |
| A key summary fails with 53200 while a window holds the budget | Reproduced in a similar form, and fixed for small state: bugs/bug-engine-lead-required-memory.md | Run |
| A spilled aggregate's state fails with 53200 after rows have left | Still possible for states that keep their values. The query then fails; no row is wrong. Not reproduced by the `memory` generator. | Read |
| Retries hide Java's errors for `interval * integer` and extreme timestamp differences | The difference now wraps as in version 15. The `special_values` generator has both, and counts a retry as a difference. | Run |
| NULLs count as one byte in a sort's working set | Fixed: bugs/bug-engine-13.md | Read |
| Hundreds of computed columns exhaust the heap | Fixed: bugs/bug-projection-heap.md | Read |
| `DISTINCT ON` and `row_number()` with their own order ignore a subquery's longer one | Reproduced, and unchanged: these are choices among ties, which PostgreSQL leaves open too, as docs/sql.md says | Run |
| A type that no table uses is unknown | Reproduced: 42704. Importing such types would be a feature; docs/sources.md now states it. | Run |
| The smallest interval is no valid constant | Reproduced and fixed: bugs/bug-engine-lead-interval.md | Run |
| A retry moves a stage that ended a worker to the next node | Fixed: bugs/bug-engine-2.md | Read |
| Other types' output text loses their value | bugs/bug-engine-11.md; the README lists what remains | Read |
| `pg_column_size` measures the node's copy | Reproduced and fixed: bugs/bug-exactness-lead-column-size.md | Run |
