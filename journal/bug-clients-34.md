# clients-34: a saved view binds an enum label by name (open)

An independent test of the fixes to views and temporary tables found it. After a source renamed `new` to
`confirmed` and added another `new`, a view with `status = 'new'` returned the rows of the new label. A
temporary copy of the table keeps the old names too.

**Cause.** Views and temporary tables store labels as text, and PostgreSQL stores their OIDs.

**Fix.** None yet. Comparing the list of labels with that at the view's creation was considered and not built:
a rename followed by `ADD VALUE` can give the same list as a plain `ADD VALUE`. A fix needs each source's
label OIDs in the import and in the saved view. The manual states that views bind by name.

**Test.** `SessionEquivalenceTest#viewFollowsRenamedEnumLabel`, which is expected to fail.

**Cost.** None.
