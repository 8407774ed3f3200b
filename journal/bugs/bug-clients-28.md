# clients-28: 'now' inside a range or array differed from now()

An independent test of the SQL clients found it. `tstzrange '[now,now]' @> now()` was false.

**Cause.** Only scalar constants were compared with the analysis transaction's time.

**Fix.** `ClockLiterals` replaces that time inside other constants with the query's, and `LiteralConverter`
does so for parameters.

**Test.** `SessionEquivalenceTest#matchesPostgres`.

**Cost.** Not measured.
