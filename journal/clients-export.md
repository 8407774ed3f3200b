# Large exports

## Problem
Ten million rows took 9 to 11 s through JDBC and 35 s over HTTP, although the busiest link needed about 2 s for their bytes.

## The clients hid the server
pgjdbc needs 11 s for these rows from one PostgreSQL too, and the HTTP client parsed each page before it asked for the next.
`export` therefore also has clients that download into memory and parse afterwards. Their rows are checked like the others.

## HTTP (`c3c010b`)
A result is readable only once it is on two nodes, so three phases ran one after another: query, second copy, download.

- The second copy is sent while the result is written.
- A batch that arrived compressed is stored as those bytes.
- Pages double from 1 to 16 MB, and four batches of a page are decoded and formatted at once, without a JSON generator.

With 4.8 million rows and the whole testbed on 5 cores, HTTP took 17.3 s before and 11.3 and 9.5 s after. The client changed
in the same commit, so that is not the server's gain alone.

## The coordinator decoded twice (`230499d`)
It decoded each chunk on arrival, into ten times the bytes. Those rows filled the spools' memory, survived collections, were
spilled, and were decoded again for the client: 18% of its samples were the first decoding, 6% the second and 15% the collector.
Beyond its first 4 MB a stream now stays encoded in its spool, and a reader decodes one batch ahead on another thread.

The same commit copies values of up to 16 bytes as two words, prints two digits at a time, and decides on delta coding from a
sample. Nanoseconds for a row of five columns, as the best of 40 passes in two alternating runs on a busy machine:

| Step | Before | After |
|---|---|---|
| Copy a row, as a join does | 112, 98 | 108, 72 |
| Encode | 293, 190 | 229, 156 |
| Decode | 126, 87 | 80, 85 |
| Format as JSON | 93, 108 | 48, 44 |

Both together, for 3.3 million rows with the whole testbed on 4 cores, in the second and third export after a start:

| | Before | After |
|---|---|---|
| Wire protocol, s | 5.3, 4.9 | 3.5, 3.8 |
| Coordinator's CPU, s | 6.1, 5.2 | 2.8, 2.6 |
| HTTP, s | 6.5, 6.8 | 7.6, 4.5 |
| Coordinator's CPU, s | 6.5, 6.6 | 5.4, 4.1 |

## The client's limit
`export` now also times a server that only writes zeros to the same client over the same path. That path, through the relay and the simulated
link, carries about 500 MB/s, so it and not a link's capacity bounds the regional layout.

## No regression
The new engine was suspected of slowing exports. With 4.8 million rows and everything on 8 cores of a busy machine, the wire protocol took
2.6 and 2.4 s against 2.1 and 2.8 s for 0.1.0, and HTTP 5.9 and 4.5 s against 4.4 and 5.0 s.

| Finding in the coordinator's profile | Change | Gain alone |
|---|---|---|
| One thread formatted and wrote every row, and formatting was four fifths of its time | Parts of 192 KB are formatted on up to six threads and written in order, for COPY too. The buffer is an array, not a `ByteBuffer`. | 1.9 and 2.3 s in a later run |
| With a 1 GB heap, a batch of over 512 KB was a humongous object. Marking cycles and the barriers that they re-arm were 14% of a download, and pauses 11%. | Regions of 4 MB | Not timed alone |
| JSON escapes were counted in numbers and timestamps too | Only in text | At most 2% |

## What is left
Ten million rows, three alternating runs on 20 cores of an otherwise quiet machine, in seconds. Each cluster exported once through JDBC, then by the wire protocol and HTTP.
The first pair ran beside other measurements.

| | Now | 0.1.0 | Limit now | Share of the limit |
|---|---|---|---|---|
| Wire protocol | 2.67, 1.68, 1.65 | 3.12, 2.33, 2.31 | The client's path: 1.15, 1.17, 0.93 | 43, 70, 56% |
| JDBC, on cold nodes | 10.3, 6.0, 6.5 | 6.8, 6.4, 5.9 | The client's CPU: 8.0, 3.5, 4.3 | 77, 58, 66% |
| HTTP | 6.88, 4.95, 5.13 | 6.00, 6.23, 5.57 | The second copy's link: 2.36, 2.36, 2.28 | 34, 48, 44% |
| Of that, until the result is on two nodes | 3.8, 3.2, 3.3 | 3.7, 3.9, 3.6 | | |

The wire protocol takes 0.5 to 0.7 s more than its path, probably for planning, the round trip and TCP's ramp on links of up to 180 ms; no timeline was
recorded. Over HTTP the download starts after the second copy, so the two limits add up to about 3.1 s. Serving pages earlier was not built: a takeover may
compute the rows in another order, and a page has to read the same every time.
