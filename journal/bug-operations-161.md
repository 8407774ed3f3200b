# operations-161: a saved view reads a configured table that hides its input (open)

**Found by** a developer, from a lead of the operations tests.

**How it showed.** The saved view `dependent` read the saved view `base`. After a reload added a table or configured view named `base`, both returned its rows, with no warning. A user without a grant on those rows got 42501. Removing the entry restored both views.

**Cause.** `ViewCatalog.installViews` omits a saved view whose name is configured, and saved views resolve their inputs by name. PostgreSQL would refuse the second relation.

**Open.** No fix was tried. A node cannot refuse the file, because it loads that before the saved views. Failing the dependent views needs each input's kind in `ViewDefinition`, which is stored and sent. It would also break the dependents of a saved view that an operator moves to the file in order to grant it.

**Test.** `HiddenViewTest` is expected to fail.
