# exactness-9: three types whose text does not carry their value

**Found by** an independent test of exactness.

**How it showed.** (a) A `seg` with over six digits did not equal its own literal. (b) A `char(3)[]` from a SQL_ASCII source had too little
padding. (c) A `tsvector` from a WIN1252 source had its lexemes in another order.

**Cause.** Values travel as their output text. That of `seg` is rounded, and the other two depend on the encoding's bytes.

**Fix.** (b) and (c): expressions over these types run only at UTF-8 sources, and the private PostgreSQL parses and prints such result
columns if
the query reads a source of another encoding. The same goes for user-defined types, which may contain them.

(a) `seg` is an opaque type; see ../exactness-text-forms.md.

**Test.** `CasesTest` with `cases/encodings.sql`. `LossyOutputTest.segHasNoOperators` and `SessionEquivalenceTest#matchesPostgres`.

**Cost.** One more stage for such results. Not measured.
