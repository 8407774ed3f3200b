# Keeping wide values at their sources

## Problem and result

| Query | Result, kB | From the sources before, kB | After |
|---|---|---|---|
| A JSON field and a prefix of 1,500 documents of 32 kB, joined across sources | 32 | 96,000 | 53 |
| The best 5 of those documents by another source's score | 160 | 48,000 | 190 |
| 50 rows at `OFFSET 60000` of two partitions | 16 | 41,000 | 218 |

The last figure includes [packing](source-packed-keys.md) the 120,000 keys.

## Widths

`avg_width` counts a value in TOAST storage as its pointer of 18 bytes. Sampling every table with such storage would read users' pages at each import. Instead the size of the TOAST relation is
divided among the columns that can have such values. It is the compressed size, and includes bloat. Views keep `avg_width`. The right width alone fixes the second query.

## Short expressions

`ProjectionMerger` lifts every expression above the joins, where it is evaluated for the fewest rows. `PushNarrowingExpressions` moves one back to its scan if its column is at least 200 bytes
wide and then no longer leaves the source. It is a rule and not a costed alternative: a selective join still reduces the scan by its keys, below the expression. It does not pass a `LIMIT`, where
it would read the TOAST storage of every row. An expression used to be estimated as wide as its widest operand, which would have hidden the gain from the search.

## Pages

| Option | Verdict |
|---|---|
| Fetch the page's rows by primary key | Needs a key that is unique across partitions, which is rarely proven. |
| Fetch by `ctid` and partition | The algebra has no row identity, and views have no `ctid`. |
| **Fetch by the sort keys, and keep as many rows of each key as the page has** | Chosen. It needs no key and no new operator. |

`FetchPageLate` applies if it is estimated to save 2 MB and three quarters of the bytes, so sort keys with few values keep the old plan.

**What failed.** The first plans read the table twice, in full. A `LIMIT` was estimated to return its offset too, so the page's keys seemed to match most rows.

Half of the random plans apply both rules wherever they are valid.

## Not built

Text search at the sources. A configuration's dictionaries read files that no catalog describes, so equality would need probes like those for time zones.
