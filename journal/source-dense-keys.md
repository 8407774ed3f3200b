# Reading dense keys as ranges

## Problem

The slowest queries of `logistics` and `manufacturing` joined a month of rows, and spent most of their time at the sources, in statements with 7,000 to 60,000 keys.
Each partition got all keys, and paid for each one: expanding, parsing, estimating its selectivity, and an index descent. The keys of a date range mostly lie close together.

The planner already had a range as an alternative to keys, but only where statistics show that the keys are adjacent. After one join they no longer do, and a single outlier widens the range.

## Options

| Option | Verdict |
|---|---|
| Carry correlations through joins in the estimator | Not built. It would still be a guess, and a range also returns the rows between the keys. |
| Compute dense ranges in node stages | Not built: several more stages for each lookup, whether or not the keys turn out dense. |
| **The gateway, which has the keys, replaces them by ranges with a bitmap** | Chosen. It is exact, so the plan and the stage's ID do not change. |

[Packing](source-packed-keys.md#keys) had rejected a bitmap test because it hides the keys from the source's planner. With a range beside it, that planner sees what it needs.

The planner prints the statement once more, cut around the key condition, and computes from the histogram up to which mean distance between keys a range is cheaper. The gateway finds up to 16 runs of at least 200 keys,
and leaves the other keys in the array. The condition is `(k BETWEEN ... OR k = ANY (...)) AND CASE ... END`: an index can search the first conjunct, and the second is exact by itself.

- Text keys qualify if they end in digits. The range must contain them under the column's collation, so custom ICU rules exclude them, and so does a histogram with values of several lengths.
- A hash index, or one with `text_pattern_ops` or another collation, finds keys but no range, so the source would scan the table. Such an index does not qualify.
- The source may evaluate the scan's other conditions on rows between the keys, so none of them may be able to fail.
- A table that is not stored in the key's order qualifies only if four of five values in the range are keys.

## Measurements

Planning and execution at one source, for keys drawn from 55,000 adjacent integers, without the time to expand packed keys. Least of seven runs, in ms:

| Share of the range | `orders`: keys | Range and bitmap | `order_lines`: keys | Range and bitmap |
|---|---|---|---|---|
| 85% | 46.9 | 5.0 | 105.1 | 11.6 |
| 15% | 16.6 | 4.3 | 18.2 | 9.8 |
| 5% | 5.3 | 4.1 | 6.8 | 9.3 |

Month queries on one central node, one at a time, on four cores of a busy machine; mean ms of one run each, with equal answers:

| Queries | Before | After |
|---|---|---|
| 11 of `logistics`, undisturbed | 701 | 639 |
| The same, two links at 15 Mbit/s with 0.5% loss | 932 | 888 |
| 14 of `manufacturing`, undisturbed; the second run had one more round of warm-up | 1,041 | 830 |

## What failed

The first version applied only to statements that were planned as index lookups, and gained nothing: with so many keys the planner had chosen a scan. It now applies to scans and their page ranges too, and the source chooses between the index and the pages.

The cost model still prices the keys one by one until it has learned a shape's time, so a first run can be overestimated, or read a whole table instead.
