# sources-61: gaps in imported domains and multiranges

**Found by** an independent test of the fixes of clients-45 and sources-43.

**How it showed.** In a temporary table, a domain's default `'abcdef'::varchar(3)` was stored whole, `DEFAULT NULL` failed with 0A000, and a NOT NULL domain accepted NULL in an array, a composite or an added column. A multirange over `citext` had no operators.

**Cause.** The import dropped a default's cast whatever its modifier, and did not recognize NULL. NOT NULL is checked only for whole columns that are written. A range whose operator class is not built in is imported as an opaque type.

**Fix.** A cast is dropped only if it has no modifier or the domain's own; any other default fails with 0A000. NULL is a constant default.

**Open.** The NULLs and the multirange. No fix was attempted.

**Test.** `DerivedTypesTest`: two tests that failed without the fix, and two expected failures.

**Cost.** None.
