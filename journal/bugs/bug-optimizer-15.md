# optimizer-15: a recursion that only a LIMIT ends ran forever at a source

**Found by** an independent test of the optimizer.

**How it showed.** A search for the next working day, over two sources, reached its timeout.

**Cause.** The recursion was local to one source, so it became a statement without the LIMIT.

**Fix.** A recursion whose rows stream to an unordered LIMIT stays in that LIMIT's stage, also if it is a WITH query with several readers.

**Test.** `CasesTest` with `cases/recursion.sql`.

**Cost.** The tables of such a recursion's step are fetched to the node. Not measured.
