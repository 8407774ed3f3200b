# optimizer-14, optimizer-20: an outer join's NULL was cast to a NOT NULL domain

**Found by** an independent test of the optimizer.

**How it showed.** A source failed with 23502 when such a NULL was shipped to it (optimizer-14), or replaced the columns of an anti join
(optimizer-20).

**Cause.** A cast checks the domain's constraints, and an outer join does not.

**Fix.** Values of a domain are not sent to sources. A NULL of a user-defined type is printed as an element of a NULL array, which has the
type without a cast to it.

**Test.** `CasesTest` with `cases/null-constants.sql`.

**Cost.** A join whose small input has a domain column runs on a node. Not measured.
