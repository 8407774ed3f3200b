# clients-103: `INSERT ... SELECT` stores values that a domain rejects (open)

**Found by** an independent test of recent fixes.

**How it showed.** Under `CHECK (VALUE > 0) NOT VALID`, it stored 0 from `jsonb_to_record`, `jsonb_populate_record` and `'{0}'::text::pos[]`.

**Cause.** The query runs without the omitted constraints, and the write checks only its literals and parameters. The write cannot tell converted values from copied ones, which may violate the constraint.

**Open.** No fix was attempted.

**Test.** `TemporaryTableTypesTest.insertSelectChecksValuesThatItParsesFromJsonOrText` is expected to fail.
