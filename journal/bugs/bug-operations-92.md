# operations-92: the upgrade broke a saved view that names a multirange

**Found by** an independent test of the fix of clients-70.

**How it showed.** After an upgrade from 0.2.0, such a view failed with 55000, although no source had changed.

**Cause.** The view's migration recorded the type from the old cached schema, where it is opaque. The next import defined it as a multirange.

**Fix.** A type may become a multirange of the same source, and a range's hash omits the name of its multirange. A first attempt required the new type to have members, which a multirange lacks; its test's fixture had the same mistake.

**Test.** `TypeBindingsTest` and `DerivedTypesTest.temporaryRangeSurvivesTheImportOfItsMultirange`.

**Cost.** None.
