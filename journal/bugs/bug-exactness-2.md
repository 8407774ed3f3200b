# exactness-2: `text::bytea` ran at a source of another encoding

**Found by** an independent test of exactness.

**How it showed.** A filter on `sha256(name::bytea)` lost the rows of a LATIN1 partition.

**Cause.** A cast required UTF-8 only if both of its types can hold text.

**Fix.** Casts of text to `bytea` and to `"char"` require it too.

**Test.** `CasesTest` with `cases/source-evaluation.sql`.

**Cost.** None expected; not measured.
