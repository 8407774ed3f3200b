# clients-33: rows of temporary tables and uncommitted views lost their field names

An independent test of the fixes to views and temporary tables found it. JSON keys were wrong, and selecting a
field failed. The fixes of clients-2 and clients-11 had caused it.

**Cause.** Stages cannot name those row types, so they were replaced with `record`.

**Fix.** Each node of such a type also carries the type's field names and types, which the translator uses to
build rows and select fields. NULL constants are allowed. A row literal, and `json_populate_record` of such a
type, still fail with an error.

**Test.** `SessionEquivalenceTest#matchesPostgres`.

**Cost.** Not measured.
