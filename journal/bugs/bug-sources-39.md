# sources-39: `jsonb` from a source of another encoding had its keys in another order

**Found by** an independent test of the source connectors.

**How it showed.** From a LATIN1 source, `body` and `body::text` were `{"é": 1, "zz": 2}`, where a UTF-8 database gives
`{"zz": 2, "é": 1}`. Filters and `count(DISTINCT body::text)` on that text were wrong too.

**Cause.** `jsonb` sorts its keys by their lengths in bytes. The fix of exactness-9 listed only `tsvector` and `char(n)[]` as types
whose text depends on the encoding.

**Fix.** `jsonb` and its arrays are on that list: only a UTF-8 source evaluates an expression over them, and the private PostgreSQL
prints such result columns if the query reads a source of another encoding. `hstore`, `tsquery`, `jsonpath`, domains and records were already exact.

**Test.** `CasesTest` with `cases/encodings.sql`. Five of its scripts failed without the fix.

**Cost.** Such a source no longer evaluates equality and null tests of `jsonb`, and such results take one more stage. Not measured.
