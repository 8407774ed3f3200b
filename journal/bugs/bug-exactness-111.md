**Fix.** Java builds a hash table for each operand of the OR (`DisjunctionIndex`), and evaluates `= ANY (ARRAY[a, b])` as that OR. A pair belongs to the first operand in whose keys it is equal,
and the whole condition is checked again, so all join kinds and spilling work as they did. A union of one join for each operand was not built: an outer or anti join would need row identities.
No plan ships rows to a source that would compare over 10 million pairs, or runs a subquery there that scans a table for each value.
156,000 rows left-joined to 184,000 across two regions now take 0.45 s in either form.

**Test.** `IsolatedCasesTest.leftJoinsOnAListOfColumnsWithinTheTimeout`, and `cases/disjunctive-joins.sql`.

A join on an interval already sorted its points in Java, but was priced as a nested loop: 231 s for a query of 0.7 s. It is now priced as that sort, with at most 10 matches for each row of the larger input.

The first version visited every pair with equal keys in a semi or anti join too: `EXISTS` over 200,000 rows each with three distinct keys exceeded 15 s. It now stops at a row's first match, and unlinks matched table rows, as a join with one key does (`DisjunctiveJoinTest`). Operands with the same table keys share one hash table, because the memory reservation grows only with the columns.
