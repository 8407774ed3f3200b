# Encoding batches for the WAN

## Problem
Values travel as PostgreSQL's text, which keeps every type exact with one code path. Text is large:
an order row of eight columns takes 61 bytes, and on a congested link bytes are time.

## Options
Both were built. The first, lengths and bytes compressed as one zstd frame, is in commit 49aa9aa.
The second recognizes a column by its text alone and falls back to plain bytes:

- decimals of up to 18 digits that print back identically: unscaled value and scale;
- ISO dates and timestamps: one mixed-radix number, a fraction and a zone offset;
- up to 1,024 distinct values: a dictionary and indexes.

Number sequences are delta-coded when that saves bits, then split by byte position. Each byte plane
is its own zstd frame, because zstd keeps one Huffman table per block and mixed planes dilute it.

Bytes per row for 500,000 generated rows. The speeds are MB of text per second on one core of a
shared machine, as the median of 7 runs.

| Data | Text | One frame, level 1 | Level 9 | Typed, level 1 | Level 9 | Encode, one frame / typed | Decode |
|---|---|---|---|---|---|---|---|
| Orders, 8 columns | 61.1 | 15.5 | 14.3 | **7.3** | 7.4 | 246 / 249 | 386 / 393 |
| The same, 50 rows | 61.3 | 20.1 | 19.3 | **16.1** | 15.9 | 121 / 104 | 165 / 167 |
| Ascending integer keys | 8.1 | 2.30 | 2.20 | **0.64** | 0.64 | 270 / 339 | 570 / 317 |
| Random keys below 10^7 | 7.9 | 3.20 | 3.53 | **2.94** | 2.94 | 362 / 306 | 753 / 296 |
| Random UUIDs | 37.0 | 18.6 | 19.1 | 18.5 | 19.0 | 812 / 741 | 1321 / 1699 |

## Decision
Typed encodings: half the bytes for order rows at the same speed. Random keys are within 1% of their
entropy (2.91 bytes).

## Wrong guesses
- Higher zstd levels were expected to pay on slow links. On these columns they gain nothing, and
  level 3 is often worse than level 1: it takes short matches where entropy coding alone is better.
- A UUID encoding looked necessary. Entropy coding already reaches 18.5 bytes against a floor of
  15.3, so it was not built.

Level 0 skips both steps (790 MB/s to encode, 2,100 to decode) and is what spill files use.
