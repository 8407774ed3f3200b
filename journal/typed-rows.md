# Typed rows from the source to the client

## Problem
Every value travelled as PostgreSQL's text. A source printed it, the gateway guessed its type to compress it, the next node printed it
again, and each operator parsed it. Keys were equal only if their text was, so `1.0` and `1.00` could not meet in Java.

## Options for a column
| Option | Verdict |
|---|---|
| One vector class for each type, with 128-bit decimals and three-field intervals | Not built. Each class needs its own gather, concatenation and codec, and `numeric` still needs a form without limits. |
| Arrow | Not built. Its decimals have one scale for a column, while PostgreSQL keeps a scale for each value: `coalesce(amount, 0)` mixes them. |
| **One word or else text** | Chosen. A column is a `long[]` with a type, or text. A decimal packs 59 bits and its scale; an interval packs if it has the form of a timestamp difference. A batch with one value that does not fit holds that column as text. |

Text is therefore always a valid form, and operators convert only what they compute on. That also settles time zones: Java's zone data
may differ from PostgreSQL's, so outside UTC a `timestamptz` stays the text that PostgreSQL printed, and Java parses its offset to
compare it.

Keys are a separate, canonical encoding into words that sort like the values. One encoding serves hash tables, partitions, filters and
sorts. A key of one word is identified by its hash, so joins on integers and short text never compare keys.

## Measurements
One million rows of `bigint`, `numeric(12,2)`, `timestamptz` and short text, over a Unix socket, on a busy 32-core machine.
CPU milliseconds in three alternating runs:

| Step | Text | Binary and typed |
|---|---|---|
| The source's backend | 475 to 527 | 349 to 408 |
| Reading the result | 189 to 271 | 168 to 188 |
| Encoding for a link | 143 to 190 | 58 to 91 |
| Decoding | 92 to 171 | 19 to 26 |
| Printing for the client | 0 | 56 to 63 |
| `COPY` into the private PostgreSQL, its CPU | 935 to 1,246 | 677 to 770 |
| The same, Java's CPU | 248 to 322 | 243 to 272 |
| Bytes for a row on the link | 3.03 | 3.01 |

The source saves a quarter, not the half that was expected: the text column and the cost of each row stay. The encodings that
recognize numbers in text remain, for stored results of earlier versions and for columns that stay text.

A `uuid` stays text in memory and crosses links as 16 bytes. That took a stream of two random UUIDs and a number from 39.3 to 34.3 bytes
a row; such a query is bound by its link.

The regional export of 10.5 million rows took 4.0 and 3.2 s through the wire protocol and 8.1 and 6.5 s through HTTP on an overloaded
machine, against limits of about 0.9 and 2.5 s. That is no gain over text: the client needs text in any case, and one thread writes
it to one connection.

## What failed
- **Pausing a reader that has caught up**, for 0.5 ms, to take more than PostgreSQL's 8 KiB in one read. Java's CPU for the million
  rows over TCP was 180 to 370 ms without the pause and 160 to 260 with it, and the source's did not change. That is within the
  noise of the machine, so it was dropped.
- **Printing a typed column on each access** made a loop over rows quadratic, and a test ran for minutes. A vector now keeps its text
  through a weak reference.

## Exactness
`ScalarEquivalenceTest` lists PostgreSQL's own operators and functions, and compares every overload that Java accepts, with errors, on
edge cases and random values. Floats needed a second algorithm: Java prints `1.0E23` and `4.9E-324` where PostgreSQL prints
`9.999999999999999e+22` and `5e-324`.
