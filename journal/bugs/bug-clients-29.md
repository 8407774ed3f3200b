# clients-29: INSERT with a query truncated array elements

An independent test of the fixes to views and temporary tables found it. A `varchar(2)[]` column stored
shortened values instead of raising 22001. The fix of clients-15 had caused it.

**Cause.** An array's assignment cast became part of the query, where it is printed as an explicit cast.

**Fix.** The query casts to the array type without its modifier, and the INSERT of its rows checks the length.

**Test.** `SessionEquivalenceTest#matchesPostgres`.

**Cost.** None.
