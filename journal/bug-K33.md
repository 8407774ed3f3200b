# K33: a few generated queries exceed 30 s (open)

**Found by** the query generator.

**How it showed.** Five of 110,400 executions timed out at a load above 100, where PostgreSQL needs under 0.25 s. An independent test of the optimizer reproduced it only under random plans; the four that it ran again returned the right rows after 8 to 21 s.

**Cause.** Products of large tables, or nested loops in the private PostgreSQL. bug-engine-8.md and bug-K32.md each fix one cause of this symptom.

**Fix.** No other was tried.

**Test.** None: no query is known that shows it under the planner's own plan.
