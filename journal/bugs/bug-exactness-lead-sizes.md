# exactness-lead-sizes: size functions measured the node's empty tables

An independent test of exactness suspected it from the code. `pg_relation_size` of a table with rows returned 0.

**Cause.** The functions ran in the private PostgreSQL.

**Fix.** With a constant argument, the six functions of disk usage fail with 0A000. With a computed one they return NULL,
because an error would break psql's `\dt+` and the listings of browsing tools. A write of a temporary table that has no
query fails with 0A000 for any argument.

**Test.** `SessionEquivalenceTest#refusesStatement` and `#listsSizesAsNull`.

**Cost.** None is expected.

## `default_text_search_config`

The same test noted that it is `english` whatever the sources have. That is unchanged. Like `TimeZone`, it belongs to the
session, and sources may disagree. `SHOW` reports it, and a change is refused
(`#usesEnglishAsDefaultTextSearchConfiguration`). The manual now lists it.
