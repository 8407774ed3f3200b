# history-163: a saved view follows an enum label's name at the second of two sources

**Found by** an independent test of saved views.

**Symptom.** Two sources have the same enum, and only the second swaps the names of two labels. A view of the second with `e = 'q'` returns the other row.

**Cause**, inferred. The second source's type becomes a type of its own, and the view is retyped to it. Label OIDs are recorded only for a type's first source.

**Fix.** A view records the label's ID at every source, and is checked against the type that it uses now (../clients-dependencies.md).

**Test.** `SourceSemanticsTest.savedViewKeepsItsEnumLabelIfTheSecondSourceSwapsLabels` failed without the fix.
