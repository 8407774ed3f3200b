# K23: cross joins at a source made another user's queries time out

**Found by** a run of `experiment fairness`.

**How it showed.** 37 of 40 queries timed out beside eight endless cross joins.

**Cause.** Not confirmed. Statements that take every connection (overload-4) have this effect.

**Fix.** That of overload-4. In one run afterwards, on four cores, all 120 queries beside the cross joins were answered, with a p99 of at most 1.2 s.

**Test.** Those of overload-4.

**Cost.** None of its own.
