# exactness-6: idle sessions retained old catalogs

An independent test of exactness found it. About 220 idle sessions filled a heap of 1 GB while statistics
changed.

**Cause.** Each analyzed query refers to its catalog version, and statements, finished portals, cached
templates and installed views kept theirs.

**Fix.** They keep a copy without the catalog. A statement has its catalog only until its request ends, after
which it was analyzed again anyway.

**Test.** `LongSessionTest#retainsNoCatalogInIdleSessions`.

**Cost.** Of several statements that are parsed before any is bound, all but the last are analyzed twice.
