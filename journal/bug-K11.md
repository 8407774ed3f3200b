# K11: the time zone digest missed changes that cancel

**Found by** a review of the digest.

**Symptom.** Two servers with different rules could count as equal. It was never observed.

**Cause.** The offset was sampled every six days.

**Fix.** It is sampled daily. PostgreSQL exposes neither its transitions nor its data's release, so two changes within one day
would still be missed.

**Test.** `SchemaImportTest.timeZoneDigestCoversChangesThatCancelWithinTwoDays`.

**Cost.** Six times as many samples in each digest.
