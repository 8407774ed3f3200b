# optimizer-23: a LIMIT cut rows that a PRECEDING frame reads

**Found by** an independent test of the optimizer.

**How it showed.** A frame that ends at `'1 month -30 days' PRECEDING` summed 16 instead of 31.

**Cause.** Every PRECEDING end was assumed to lie before the current row.

**Fix.** An interval offset must be a constant without a negative part.

**Test.** `CasesTest` with `cases/windows.sql`.

**Cost.** None expected; not measured.
