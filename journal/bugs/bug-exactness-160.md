# exactness-160: a `timestamptz` cannot pass between stages in a zone 16 hours or more from UTC (open)

**Found by** the search for siblings of bug-history-150.md.

**Symptom.** With `TimeZone` set to `ZONE+16`, a query fails with 22009 if a node's PostgreSQL reads a source's `timestamptz`. An independent test saw the same for `timetz`. `ZONE+15` works, and no IANA zone has such an offset.

**Cause.** Outside UTC, a value travels as the text that PostgreSQL printed, and PostgreSQL parses numeric offsets only up to 15:59.

**No fix was tried.** A stage would have to compute in the session's zone and print in another, also inside arrays, ranges and rows.

**Test.** `SourceSemanticsTest.timestampPassesBetweenStagesInAZoneWithAnOffsetOf16Hours` is expected to fail.
