# sources-7: a replaced last column was read as NULL

**Found by** an independent test of the source connectors.

**How it showed.** `sum(amount)` was NULL while a migration added, filled, dropped and renamed the table's last column.

**Cause.** The definition hash listed the columns in order, but not their numbers. Tables behind functions had no columns in their hash.

**Fix.** Both hashes have `attnum`. Tables behind functions also have their columns' names and types, their policies and their owner.

**Test.** `SourceChangeTest.releasesNoRowOfAChangedTable`.

**Cost.** Not measured apart.
