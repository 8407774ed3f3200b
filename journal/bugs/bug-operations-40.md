# operations-40: JSON numbers changed before they were bound

**Found by** an independent test of the operator's procedures.

**How it showed.** `0.00000025` became `2.5E-7`, and `-0.0` lost its sign.

**Cause.** They passed through `BigDecimal`.

**Fix.** Their text is bound.

**Test.** `HttpApiTest.bindsNumbersAsTheyAreWritten`.

**Cost.** None.
