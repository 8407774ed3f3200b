# Restarts and takeovers did not pay for their stored copy

**Found by** a review of the design.

**How it showed.** In a test of admission, 20 taken-over exports left the link to the second copy's node looking idle.

**Cause.** `reserveQuery` charged every query as a streamed one.

**Fix.** Its caller says whether the result is stored.

**Test.** `AdmissionControllerTest.chargesTheStoredCopiesOfRestartsAndTakeovers`.
