# One constant evaluator

**Problem.** Three classes evaluated constants: `ConstantFolding` predicted PostgreSQL's folding of grouping keys (305 lines), `ConstantEvaluator` computed exact results for rewrites (137), and `ConstantFolder` approximate ones for estimates (203). The last two each parsed and added numbers and dates, and the estimator took the difference of two dates for a time in seconds.

| Option | Result |
|---|---|
| Ask the private PostgreSQL | Not built: the planner performs no I/O, and each plan would pay a round trip. |
| Only exact evaluation | Estimates would lose `now() - interval '7 days'` and `date_trunc`, which depend on the time zone. |
| One evaluator whose results tell whether they are exact | Chosen. |

`ConstantEvaluator` computes in `BigDecimal`. A result is exact if it comes from exact numbers and dates by built-in `+`, `-`, `*` and casts. Rewrites get only those, and estimates get all. `ConstantFolding` needed no successor, because the keys that it guessed at are [refused](bugs/bug-exactness-130.md).
