# Any disabled rewrite turned off the slow start

**Found by** a review of the design.

**How it showed.** With the documented workaround `crosswind.disabled_rewrites = 'key_forwarding'`, a burst of unmeasured joins was admitted whole, and no later one was estimated better.

**Cause.** Every option counted as a test's forced plan, and so did the retries that disable a rewrite. A defect in a review also failed such a query, which otherwise keeps its plan.

**Fix.** `PlannerOptions` separates `isTestPlan` from `allowsLearning`. Only a test's plan, passes and `all` teach nothing, and so have no slow start.

**Test.** `UnmeasuredBurstTest`.
