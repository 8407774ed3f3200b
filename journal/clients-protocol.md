# Serving the PostgreSQL protocol

## Problem

Analysts' tools must work unchanged. They differ in what they use: psql sends simple queries, pgjdbc
switches to binary results at the sixth execution, psycopg describes a cursor as a portal, and all of
them read `pg_catalog`. A client that disconnects must not leave work at a source.

## Who interprets a statement

| Option | Verdict |
|---|---|
| Give each session its own private PostgreSQL backend, and pass on everything but queries | Rejected without building it. SET, SHOW and transactions would be free, but 4,000 sessions would be 4,000 processes. |
| Recognize the session statements in Java, and leave queries and parameter values to PostgreSQL | Chosen. An idle session holds no backend. |

The risk of the second is drift from PostgreSQL, so `ProtocolEquivalenceTest` sends the same messages
to a node and to a real server and compares the responses byte for byte, except error texts and
column origins. There is no list of expected responses to get wrong.

A prepared statement is analyzed again at each later execution, which takes 1.2 ms for a small
catalog query. A cache would have to follow the catalog, the views, six settings, the grants and
constants such as `'today'`, to save 0.5% of the 250 ms floor of the main number.

## Noticing a disconnect

A thread that waits for a query does not read its socket. Each connection therefore has a second
virtual thread that reads ahead into a bounded queue and cancels at end of file. Polling the socket
between waits was the alternative; it adds a timer to every wait and does not work through TLS.

The queue also lets `Execute` look at the next message. Outside a transaction block, `Execute` with a
row limit followed by `Sync` can never be resumed, so the limit is appended to the query and the
planner can push it to the sources. The first idea, `SELECT * FROM (query) LIMIT n`, does not
promise the inner order.

## Encoding rows

One thread, six columns (bigint, integer, timestamp, numeric and two short texts), to a null stream,
three runs of 5 million rows on a machine with other load:

| Path | ns per row | Allocated bytes per row |
|---|---|---|
| Text `DataRow` | 137 to 164 | 0.02 |
| CSV `COPY` | 137 to 272 | 0.01 |
| Binary, converted in Java | 320 to 407 | 64, in a few arrays per batch |
| Binary, the four typed columns converted by the private PostgreSQL (wall time) | 6,400 to 7,600 | not measured |

Stages exchange text, so binary results need a conversion. PostgreSQL's `record_send` is exact for
every type, but 20 times slower than Java. Integers, floats, numerics, dates and timestamps, which
are what pgjdbc asks for in an ordinary export, are converted in Java and compared with PostgreSQL
on random values; the rest use `record_send`, once per batch and column.

## Cancelling through any node

A cancel request is unauthenticated, so broadcasting it would let one packet cause traffic on every
link. The upper bits of the process ID are a hash of the node's ID instead. An index into the
configured nodes would change when the configuration does.

`record_send` needs text that parses back. Under `DateStyle = SQL` a timestamp ends in an abbreviation
such as `IST`, which PostgreSQL reads as Israel's even if it was printed for India. The first
version converted it anyway, and its test passed because it used a zone with a unique abbreviation.
Binary results are now refused under settings whose text is lossy.

## Memory that clients hold

Limits per session were the first design: 16 MiB of read-ahead and 8 million characters of prepared
statements. Multiplied by 10,000 sessions they bound nothing. Each client now has 64 KiB of its own,
and everything above that comes from one budget of a sixteenth of the heap. Large requests can be
refused because of other clients, but ordinary ones cannot.

## Exports

Of 10.5 million rows through one node, JDBC took 13.7 s where the busiest link needs 11.9 s, so the
encoder was left as it is. HTTP took 28.6 s: a stored result can be read only once the query has
succeeded, and its pages are read one after another. In a profile that covered both, JSON string
escaping had 12% of the node's samples and `DataRow` encoding 7%.

Two earlier runs on the same overloaded machine failed: after the first export the node refused the
next query for lack of a quorum, once on a single node that had logged nothing for 27 s. The host was
short of memory at the time. The cause was not found, and a third run with a GC log did not show it.
