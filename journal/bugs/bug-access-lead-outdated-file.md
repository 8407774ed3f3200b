# A users file that no peer had loaded was not recognized as outdated

**Found by** a review of the fix for bug-K15.md.

**Symptom.** A node with an old users file admitted a removed user if its peers were new, or had skipped that version.

**Cause.** A node knew only the digests of the files that it had loaded itself.

**Fix.** Each command ends the file with a comment that lists the digests of its last 1,000 versions. Comparing the `removed` lists would have missed grants and passwords.

**Open.** A version that was replaced by a manual edit is not listed.

**Test.** `UsersComparisonTest`, in which the manual edit is expected to fail.

**Cost.** 13 bytes of the file for each command. Readers ignore the comment, so the format's version stays.
