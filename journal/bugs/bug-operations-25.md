# operations-25: a mapped column's value depended on the rest of its statement

**Found by** an independent test of the operator's tools.

**Symptom.** `status = 'open'` over `citext` ignored case only if the statement also read a view.

**Cause.** Statements run under `search_path = pg_catalog` unless they read a view.

**Fix.** A table is always read under the role's path if an expression uses a column of an extension's type.

**Test.** `SchemaImportTest.mappedColumnUsesTheOperatorsOfItsExtensionType`.

**Cost.** Such a table is read like one with a policy. Not measured.
