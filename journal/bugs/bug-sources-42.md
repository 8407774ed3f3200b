# sources-42: an EUC_JP source returned duplicate groups and lost join rows

**Found by** an independent test of the source connectors.

**How it showed.** `SELECT DISTINCT label` returned `№1` twice, and a self-join lost half of its rows.

**Cause.** Equality of text ran at a source of any encoding, which assumes that its conversion to UTF-8 is injective. Converting every
code of every server encoding found 23 duplicates in EUC_JP and 5,864 in EUC_TW. EUC_JIS_2004 has 25 codes for pairs of code points, some of which
it can also write separately.

**Fix.** These three evaluate no equality, grouping or set operation over values that may hold text, except comparisons with ASCII
constants. A text primary key there counts as unproven, so a `GROUP BY` that relies on it is checked. Normalizing each column at the
source was rejected: it disables its indexes, and misses arrays and composites.

**Test.** `DuplicateCodesTest`, which failed for all three encodings without the fix.

**Cost.** Joins and groupings on text at such sources fetch their rows. Not measured.
