# sources-61: gaps in imported domains and multiranges

**Found by** an independent test of the fixes of clients-45 and sources-43.

**How it showed.** In a temporary table, a domain's default `'abcdef'::varchar(3)` was stored whole, `DEFAULT NULL` failed with 0A000, and a NOT NULL domain accepted NULL in an array, a composite or an added column. A multirange over `citext` had no operators.

**Cause.** The import dropped a default's cast whatever its modifier, and did not recognize NULL. NOT NULL is checked only for whole columns that are written. A range whose operator class is not built in is imported as an opaque type.

**Fix.** A cast is dropped only if it has no modifier or the domain's own; any other default fails with 0A000. NULL is a constant default.

The NULLs are refused since bug-domain-writes.md.

**Open.** The multirange. No fix was attempted: its range would change from an opaque type to a range, which the views that are saved with it take for another type.

**Test.** `DerivedTypesTest`: three tests that failed without the fix, and one expected failure.

**Cost.** None.
