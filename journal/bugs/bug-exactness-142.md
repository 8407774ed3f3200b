# exactness-142: a row comparison in the arguments of `JSON_TABLE` failed with XX000

**Found by** an independent test of clients and SQL. 0.2.0 has the bug.

**How it showed.** `JSON_TABLE('{}', '$' PASSING (customer_id, 2) < (3, 4) AS x ...)` failed with `ArrayIndexOutOfBoundsException`.

**Cause.** PostgreSQL assigns no collations to those arguments, so the comparison's list of collations is empty. `ExpressionTranslator` read one for each field.

**Fix.** Such a comparison keeps its operands, and gets no implied bound on its first field, which would need a collation.

**Test.** `JsonTableTest.passesRowComparisons`, which failed without the fix.

**Cost.** None.
