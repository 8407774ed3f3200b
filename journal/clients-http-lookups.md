# The CPU of a lookup over HTTP

A key lookup took 18.5 ms of node CPU over HTTPS (submit, wait, read), against 1.5 ms over the wire
protocol. A profile put 47% in PBKDF2: Basic authentication derived the key for each request.

| Change | Why |
|---|---|
| Remember a keyed hash of the password once it has matched | A wrong password still costs a derivation, and a changed users file forgets the hash. A session cookie would do the same, but needs a key that all nodes share and changes every client. |
| Put a result of under 2 KiB into the log entry that finishes the query | It took a file, a sync and a directory sync on each of two nodes, and a round trip to another region before the commit. A larger limit would grow the log, whose entries already have about 1 kB. |

Milliseconds of CPU on three secured nodes for each lookup, with 8 clients, in the fourth round of
3,200 (`scripts/measure-isolation lookup_cpu=8`). The machine had a load average of 40 to 80 on 32
cores, which made even the wire protocol four to five times as costly as above, so compare the ratios.

| Build | HTTP | Wire protocol | Ratio |
|---|---|---|---|
| Before | 19.8 | 7.0 | 2.8 |
| With the remembered hash | 10.2 (13.4 in the next round) | 5.8 (6.5) | 1.8 (2.1) |
| And small results in the log | 12.2 | 8.1 | 1.5 |

One run each. What remains is flat. With one client and the first change, Jetty and Javalin had 15% of the
coordinator's samples, the log and Ratis 16%, planning 13%, and JSON 5%.
