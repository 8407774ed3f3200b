# clients-lead-array-length: an INSERT truncated the elements of an array

A review of the writes to temporary tables suspected it. `INSERT ... SELECT ARRAY['alpha']` into a domain over
`varchar(3)[]` succeeded, where PostgreSQL fails with 22001. So did several rows of `VALUES` with a subquery.

**Cause.** The assignment cast to the domain was printed as an explicit cast, which truncates. The cast that reads the rows
back for the INSERT is explicit too.

**Fix.** Both casts use the base array type without a modifier, and the INSERT applies the length and the domain. Changing
only the first left `VALUES` wrong.

**Test.** `SessionEquivalenceTest#matchesPostgres`.

**Cost.** The analysis of such an INSERT makes one local lookup for each column. Not measured.
