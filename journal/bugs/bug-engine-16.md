# engine-16: extreme values differed from PostgreSQL

**Found by** an independent test of execution on the nodes.

**How it showed.** (a) The epoch of a timestamp in the year 294276 had six decimals where PostgreSQL rounds. (b) `avg` of the floats 1 and 1e200 returned a value where PostgreSQL fails with 22003.

**Cause.** (a) Beyond 64 bits, PostgreSQL divides numerics with fewer digits. (b) Its `avg` also sums squared deviations, which overflow.

**Fix.** (a) Java divides likewise. (b) Java sums the deviations too, and a split `avg` also averages the parts' averages. Like every float sum, the outcome at the very limit depends on the order of the rows.

**Test.** `cases/node-values.sql` of `CasesTest`.

**Cost.** One more partial aggregate for a float `avg`; not measured.
