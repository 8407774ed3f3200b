# Order-dependent views: one evaluation of a source view gave two values

**Found by** an independent test of sources and their schemas, as a lead.

**How it showed.** A source view had `sum(sqrt(i))`. A materialized CTE over it, joined with itself on that sum, returned 2 of 20 rows.

**Cause.** The view counted as deterministic, so the plan read it twice: once by an index, and once in table order. The two sums differed in their last digits.

**Fix.** A view or policy is underdetermined, like the query's own operators, if it has an aggregate that depends on row order, an `ARRAY` subquery, or a grouping whose equal values can differ. So is one with a user-defined set-returning function, which the source may inline. `init` still compares such views, and takes them for copies if they are equal.

**Test.** `UnderdeterminedViewTest`. Seven of its ten cases failed without the fix; the others are controls.

**Cost.** Such a view is read by one statement, which is not split by keys. Not measured.
