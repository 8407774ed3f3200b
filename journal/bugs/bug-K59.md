# K59: documents stated more than holds

**Found by** a comparison of the manual with the measurements.

**How it showed.** The README said "without redoing finished work", the guarantees "Overload is refused, not queued", and the changelog that later upgrades can roll.

**Cause.** The statements had no caveats.

**Fix.** The README now says that finished stages are kept, and lists repeated work and late refusals as known issues. That fixes only the text: see bug-K46.md and bug-K35.md. The upgrade to 0.3.0 cannot roll, because its nodes refuse those of 0.2.0.

**Test.** Those of the two bugs.
