# A read error truncated a log whose voter went on voting

**Found by** an independent test of durability, as a lead.

**Symptom.** In a test, a voter lost an acknowledged entry at its start, and counted its log as complete. Its vote could have elected a leader without that entry.

**Cause.** The node inspects its segments, and then Ratis reads them again. Ratis truncates a segment at an error that only the second read gets.

**Fix.** A voter whose started log ends before the inspected one abstains until it has caught up. A crash between the truncation and that mark still hides the loss.

**Test.** `DamagedLogTest.abstainsIfASegmentBecomesUnreadableAfterItsInspection`.

**Cost.** None.
