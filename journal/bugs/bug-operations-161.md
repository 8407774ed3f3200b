# operations-161: a saved view read a configured table that hides its input

**Found by** a developer, from a lead of the operations tests, and by an independent test of the operator's tools (as operations-151).

**How it showed.** The saved view `dependent` read the saved view `base`. After a reload added a table or configured view named `base`, both returned its rows, with no warning. Removing the entry restored both views.

**Cause.** `ViewCatalog.installViews` omits a saved view whose name is configured, and saved views resolve their inputs by name. PostgreSQL would refuse the second relation. A node cannot refuse the file, because it loads that before the saved views.

**Fix.** `SavedView.inputNames` already records which inputs were saved views. `SchemaInstaller` makes a view unavailable, with 55000 and a log line, while one of those names is a configured table or view. Renaming the entry restores the view, and replacing the view binds it to the entry. The hidden view's own name means the entry, as before.

A transaction whose uncommitted view has such an input fails with 55000 before each analysis (`PendingViews`), because `QueryContext`, which is stored and sent, lacks `inputNames`.

**Limit.** A view of 0.2.0 whose input was already hidden at the upgrade keeps reading the entry.

**Test.** `HiddenViewTest`.

**Cost.** An operator who moves a saved view into the file, in order to grant it, must have its direct dependents replaced. An independent test found that they are missing from `pg_views` meanwhile, so the error of an unavailable saved view has its text in the detail; `listsADependentViewThatFails` is expected to fail.
