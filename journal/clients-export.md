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

## What is left
[docs/benchmarks.md](../docs/benchmarks.md) has the figures. Where a link is the limit, the wire protocol reaches it and HTTP does not,
because its download of 3 to 4 s starts after the query. Serving pages earlier was not built: a takeover may compute the rows in
another order, and a page has to read the same every time. In the regional layout the limit is 0.75 s, and no interface is near it.
