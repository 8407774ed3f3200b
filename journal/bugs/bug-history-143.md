# history-143: expanding the row type of a restored view failed

**Found by** an independent check of clients' records.

**Symptom.** `unnest` of an array of a view's whole rows, or `jsonb_populate_record` of its type, failed with 0A000 or 42601 at a restart or takeover after the view had been replaced.

**Cause.** The restored view's row type became `record`, which has no columns.

**Fix.** At a restart or takeover, each stage creates the view's row type as a temporary type, as it does for a restored table. Result columns are still described as `record`.

**Open.** The row type is still `record` for a temporary table ([clients-142](bug-clients-142.md)), an uncommitted view, a view with a built-in type's name, and in an `INSERT`. From the code, a catalog query that is taken over cannot use a restored view's row type, because it does not run in stages.

**Test.** `ViewRowTypeTest.returnsWholeRowsOfTheSubmission` and `takeoverKeepsTheRowTypesOfTheSubmission`.

**Cost.** A few more statements for each restored view; not measured.
