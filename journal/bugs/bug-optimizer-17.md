# optimizer-17: an unrolled recursion continued after an empty iteration

**Found by** an independent test of the optimizer.

**How it showed.** A step with `coalesce(max(id), 400000)` over the working table gave 4 rows instead of 1.

**Cause.** Only the last iteration had to be empty.

**Fix.** A recursion is unrolled only if an empty working table provably makes its step empty.

**Test.** `CasesTest` with `cases/recursion.sql`.

**Cost.** Other steps fetch their tables. Not measured.
