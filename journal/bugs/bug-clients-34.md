# clients-34: a saved view binds an enum label by name (now an error; partly open)

An independent test of the fixes to views and temporary tables found it. After a source renamed `new` to
`confirmed` and added another `new`, a view with `status = 'new'` returned the rows of the new label. A
temporary copy of the table kept the old names too.

**Cause.** Views and temporary tables store labels as text, and PostgreSQL stores their OIDs.

**Fix.** The import reads each label's OID. A view records the OIDs of the labels in its literals, and a temporary table
those of its columns' enums at each write. A view of 0.2.0 gets them when it is first installed. If a recorded label has another name, and its old name is still a label, the view or table
fails with 55000 until it is replaced. Comparing lists of labels cannot do this: a rename followed by `ADD VALUE` can give
the same list as a plain `ADD VALUE`.

**Open.** PostgreSQL follows the rename. That was not built, because a restored dump may give an OID to another label, and
following it would be a new wrong answer. Nor does a view record whose rows a literal is compared with, so a rename at one source would change its
meaning at another. From the code, a label still binds by name if the enum's first source has changed or has recreated the type.

**Test.** `SessionEquivalenceTest#neverReadsEnumLabelThatReusesName`, `#temporaryTableNeverReadsReusedNameOfLabelAddedAfterItsDefinition` and `ViewMigrationTest`. `viewFollowsRenamedEnumLabel` and
`temporaryTableFollowsRenamedEnumLabel` are expected to fail.

**Cost.** Imported types, saved views and logged queries have one more field, and DDL makes one more local lookup. Not measured.
