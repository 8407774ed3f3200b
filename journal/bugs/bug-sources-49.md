# sources-49: `enum_range` waited 10 s for a silent source without that enum

**Found by** an independent test of the fix of sources-44, which had caused it.

**How it showed.** The query ignored its `statement_timeout` of 1 s, although it did not read that source.

**Cause.** The sources to refresh were matched by labels alone, and the wait could not be cancelled.

**Fix.** The type's name must match too. The wait for a refresh during analysis now follows the statement's cancellation and timeout.

**Test.** `SilentEnumSourceTest`, which failed without the fix.

**Cost.** A silent source that has the enum still delays such a query by up to 10 s, until its poll has failed.
