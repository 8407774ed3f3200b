# exactness-3: a configured ICU locale classified only ASCII letters

**Found by** an independent test of exactness.

**Symptom.** With `postgres.locale: en-US`, text search missed German words.

**Cause.** The private PostgreSQL got `LC_CTYPE = C`, which text search and `ltree` use also under ICU.

**Fix.** It gets `C.UTF-8`, unless only sources with `LC_CTYPE = C` have that ICU locale. A source that differs in this respect
lacks the logical locale.

**Test.** `SchemaImportTest.configuredIcuLocaleClassifiesNonAsciiLetters`.

**Cost.** Not measured; none is expected.
