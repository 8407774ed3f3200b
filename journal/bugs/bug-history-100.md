# history-100: a SQL query that returns whole rows switched to an edited `tables` entry

**Found by** an independent test of the fix of history-73.

**Symptom.** A reload pointed an entry at a table with other columns while `SELECT f FROM fees f` ran. The client got the new table's rows.

**Cause.** The restart restored the entry, but its row type had a new OID. That counted as a change of the result's columns, after which the simple protocol runs the statement again.

**Fix.** The query continues if its tables have the same columns as before, and the client gets the whole rows as text.

**Sibling.** A `regtype` constant of a restored row type kept the OID of the analysis, which no stage has. It now becomes `pg_typeof` of the stage's type.

**Open.** Binary results and writes of temporary tables parse the text with the installed type, and any cursor can be fetched in binary. These fail with 40001; the simple protocol no longer runs them again with the new entry. From the code, a `regtype[]` constant still keeps the OID.

**Test.** `EditedEntryTest.restartReturnsWholeRowsOfTheTableMappingOfTheSubmission` and `restartResolvesARegtypeConstantToTheRestoredRowType`. `cursorAndWriteNeverReadWholeRowsOfAnEditedEntry` covers the error.
`restartedCursorReturnsWholeRowsOfTheTableMappingOfTheSubmission`, `restartReturnsBinaryWholeRowsOfTheTableMappingOfTheSubmission` and `restartedWriteStoresWholeRowsOfTheTableMappingOfTheSubmission` are expected to fail.

**Cost.** The column is described with the OID that its type had at the submission.

**Arrays of OIDs.** Reproduced with a restored view: `pg_typeof(r) = ANY ('{rate}'::regtype[])` was false, `regtype[]` and `regclass[]` constants printed an OID, and `'rate'::regclass` printed `public.rate`. `SchemaOverlay` now refuses with 0A000 every such constant that it cannot rewrite. The test is `ViewRowTypeTest.refusesAnOidConstantThatNoStageCanResolveToTheRestoredView`.
