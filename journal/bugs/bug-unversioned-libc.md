# Unversioned C library: a C library without a version counted as equal to any

**Found by** an independent test of sources and their schemas, as a lead.

**Symptom.** A source on musl named `en_US.utf8` would get comparisons that it evaluates by bytes. It was not run against such a
source.

**Cause.** An empty version was taken to mean that only C and C.UTF-8 exist.

**Fix.** It counts as equal only under those locales.

**Test.** `LocalProfilesTest`.

**Cost.** Such a source's text is compared at the nodes.
