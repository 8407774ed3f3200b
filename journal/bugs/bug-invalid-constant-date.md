# An invalid date in a constant cast was an internal error

**Symptom.** `WHERE day > ('2021-02-' || '30')::date` failed with XX000 instead of 22008. So did a query whose `CASE` never reaches such a cast, which PostgreSQL answers.

**Cause.** Since one class evaluates constants for rewrites and estimates, the text operand of a cast reaches the strict date parser. Before, only literals did, which the analyzer has checked.

**Fix.** `ConstantEvaluator` treats an invalid date as unknown, and leaves the error to the execution.
