# access-34, access-36: a removed node's users file kept locking users out

**Found by** an independent test of the operator's tools.

**How it showed.** A node loaded a truncated users file, died, and was removed from the configuration. The others kept refusing the users that it lacked.

**Cause.** A peer's revocations ended only with its next response, a change of the local file, or a restart.

**Fix.** They also end when the peer is no longer configured. A dead node that is still configured keeps its effect, since its file may be the right one.

**Test.** `OutdatedUsersFileTest.discardsTheRevocationsOfANodeThatIsRemoved`, which failed without the fix.

**Cost.** A revocation that only the removed node has loaded no longer applies. The same was true after a restart.
