# clients-43, clients-44: stored composite values shifted their fields

**Found by** an independent test of the SQL clients.

**How it showed.** After a source dropped one attribute of a type and added another, `(c).fee` of a temporary table, and of a view's constant, was the
value of another attribute. After an added attribute alone, the table failed with 22P02 (clients-44).

**Cause.** The values are positional text, parsed with the current type.

**Fix.** Views and temporary tables record the attribute names of their composite types, and fail with 55000 once those differ.

**Open.** PostgreSQL adapts the values. See [clients-44](bug-clients-44.md).
`SessionEquivalenceTest#temporaryTableFollowsAddedAttribute` is expected to fail. A renamed enum label is as in bug-clients-34.md.

**Test.** `SessionEquivalenceTest#neverShiftsTheFieldsOfAStoredCompositeValue`, which failed without the temporary tables' check.

**Cost.** A renamed attribute is now an error too. One more local lookup for each use of such a table; not measured.
