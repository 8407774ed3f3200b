# Leads from the independent tests of plan switches

| Lead | Verdict | Checked by |
|---|---|---|
| A failed hedge keeps its site's generation, so a later move mixes two snapshots | No. The site is discarded, and a worker never opens a second snapshot for one generation. | `StageGraphTest.moveToTheServerOfAFailedHedgeReusesNothingFromItsSnapshot` |
| The original's failure cancels its hedge | True. The retry repeats the hedge's work, under one snapshot. | Reading only |
| A running unchunked statement corrects no estimate | True. It affects only the choice of a plan. | Reading only |
| A finished statement moves to a replica | Possible. Its descendants get new IDs, so no rows of two snapshots meet. | Reading only |
| A lost node stops all reviews | Fixed (bugs/bug-history-33.md). | Reading only |
| A switch can fail a query with 0A000 for a source's cast | Possible where a node must evaluate the cast; an error, not a wrong answer. | Reading only |
| Too many keys count as a transient failure | Reproduced and fixed: bugs/bug-overload-43.md | Run |
| Refusals beside a free relay | Not examined. It cannot change an answer. | |
| A query switches six times within seconds | Up to four seen, while both servers of a source were filling with blocked statements: a review moves the queued statement by reported loads, and late binding moves it back. Fixed: bugs/bug-switching-lead-late-binding.md | The log of `LateBindingTest` |
