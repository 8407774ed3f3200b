# K11: the time zone digest missed changes that cancel

**Found by** a review of the digest.

**Symptom.** Two servers with different rules could count as equal. It was never observed.

**Cause.** The offset was sampled every six days.

**Fix.** Daily samples still missed two changes within one day. PostgreSQL exposes no transitions, but converts a local time by
the first one in the 24 hours before. An offset of any duration therefore shows in at least 8 hours of local times, which the
digest now samples. Only a third change within those hours can hide; PostgreSQL itself converts such a zone wrongly.

**Test.** `SchemaImportTest.timeZoneDigestCoversChangesThatCancelWithinTwoDays`, and `...WithinOneDay`, whose changes last a second.

**Cost.** Three samples a day instead of one in six days, for each zone and server every ten minutes.
