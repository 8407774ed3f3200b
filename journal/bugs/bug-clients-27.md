# clients-27: replacing a view failed queries of other views

An independent test of the SQL clients found it. Whole-row references failed with 42704.

**Cause.** All views after a changed one were dropped and created again, while running stages named their row
types.

**Fix.** `SchemaInstaller` replaces a view in place, and drops only the dependents of changed tables and
views. A change of the imported types still drops all views.

**Test.** `ViewTest#keepsRowTypeOfViewWhenAnotherIsReplaced`.

**Cost.** Not measured.
