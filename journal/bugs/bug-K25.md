# K25: a node stopped responding during large work (open, unconfirmed)

**Found by** runs of earlier builds: an export of 10.5 million rows, and a join of twice 10 GB.

**How it showed.** A node logged nothing for 27 s, and the next query was refused for lack of a quorum.

**Cause.** Unknown. The host was short of memory during the exports.

**Fix.** None was tried. `export --repeats 1` then sent 10.5 million rows through JDBC, the SQL port and HTTP in turn, from five nodes with heaps of 1 GB on three cores. All matched the reference, and no node logged a warning. Nor did it repeat in six exports from a single node on two cores, whose longest safepoint took 0.4 s. The join was not repeated.

**Test.** None: there is no reproduction, and the join needs 20 GB of data.
