# clients-36: output settings refused values that they cannot affect

An independent test of the fixes to views and temporary tables found it. `FETCH` of a record of integers
failed after `SET TimeZone`, and so did storing `id::text` beside a date under the German style.

**Cause.** Both checks ignored the types of the operands.

**Fix.** They consider only fields and operands whose text depends on the settings.

**Test.** `SessionEquivalenceTest#matchesPostgres`.

**Cost.** None.
