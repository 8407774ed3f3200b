# exactness-80: incomplete sort keys reordered rows

**Found by** independent tests of the fix of [exactness-60](bug-exactness-60.md).

**How it showed.** `array_agg` over a sorted subquery and `LATERAL (SELECT unnest(tags))` permuted the elements, and a page of UNION ALL had other rows.

**Cause.** An input without keys made its rows tie, and PostgreSQL's sort is unstable.

**Fix.** `SortKeyPropagator` derives no keys for a join or a union with such an input of several rows.

**Test.** `CasesTest` with `cases/subquery-order.sql`.

**Cost.** An aggregate over a union of sorted and unsorted inputs loses the order again; see the expected failure of [exactness-72](bug-exactness-72.md).

**With GROUP BY,** the first query still permuted the elements if a node evaluated it: with `disabled_rewrites = 'all'`, and by default over a partitioned table. Without sort keys, the order depends on how PostgreSQL groups, and a sort by the group key is unstable. A set-returning select list over one row now gets row numbers, like a function in `FROM`, so its aggregate sorts. That case of `subquery-order.sql` failed without them.
