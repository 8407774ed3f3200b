# Load decided between an answer and a data error

**Found by** a review of the design.

**How it showed.** In a test with an overloaded cost model, a query with a spurious data error did not get its fallback plan, as it does on an idle cluster.

**Cause.** The limit of 5 s applied to a prediction with the current load.

**Fix.** It applies to a prediction without other work, and with cached data. Links keep their measured rates.

**Test.** `ExecutionLivenessTest.retriesADataErrorWithAQuickFallbackUnderAnyLoad`.
