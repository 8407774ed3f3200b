# Named rules and plan validation

**Problem.** A rewrite that lost a column or mixed two types failed much later, as an error of a source or of the engine, or only under some plans. The 30 expected plans did not tell which rule had produced them, so a rule could stop firing while another hid that.

## Design

Each logical rewrite is a `Rule` with a name, and `RuleTrace` applies it. A rule has fired if its result differs from its input. The trace keeps both and compares them only when a test asks, so production pays nothing. The cases of `rules.plan` have `expected_rule=` and `unexpected_rule=`; a name that no case applies fails the test, because a misspelled `unexpected_rule` would always hold.

`PlanValidator` runs on the analyzed query, after each rule, and on each stage of each emitted plan. It checks the scope of columns and common tables, that no variable is defined twice in a scope, the types of conditions, assignments, limits, `CASE` and set operations, and that a rule keeps its output columns. It does not check collations or the arguments of calls.

| Switch | Result |
|---|---|
| Java assertions | On in the tests' JVM, but not in the nodes that they start. |
| A system property | Every launcher of a node would have to pass it. |
| The environment variable `CROSSWIND_VALIDATE_PLANS=true` | Chosen. Maven sets it once for the tests, and their nodes inherit it. `differential` sets it for its nodes. |

It is off in production, because it traverses the plan after each rule, and each stage of every candidate plan. That cost was not measured.

The rules stay passes over the whole plan in a fixed order. Trino's iteration of small rules to a fixed point was not tried.
