# clients-103: `INSERT ... SELECT` stored values that a domain rejects

**Found by** an independent test of recent fixes.

**How it showed.** Under `CHECK (VALUE > 0) NOT VALID`, it stored 0 from `jsonb_to_record`, `jsonb_populate_record` and `'{0}'::text::pos[]`.

**Cause.** The query runs without the omitted constraints, and the write checked only its literals and parameters. It cannot check every value, because copied ones may violate the constraint.

**Fix.** `ParsedColumns` traces the conversions from text, JSON and XML to the result's columns. The write parses those columns again, with the constraints.

**Open.** A parsed value that is not stored with its domain is not checked. A column with both parsed and other values is checked whole, so a copied violation, or an outer join's NULL of a `NOT NULL` domain, fails the write.

**Test.** In `TemporaryTableTypesTest`, `insertSelectChecksValuesThatItParsesFromJsonOrText` and `insertSelectChecksParsedValuesThroughEachOperator`, which failed without the fix.
The first also assigned an integer to the domain, which is refused before the query runs; it now names its target column.
`queryChecksValuesThatItParsesFromText` and `insertSelectCopiesAnInvalidValueBesideParsedOnes` are expected to fail.

**Cost.** One more private transaction for each such column; not measured. Like other new values, they are refused if only the source can check them.
