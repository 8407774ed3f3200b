# A voter could vote for itself and for an unlisted candidate in one term

**Found by** a review of [the vote for such candidates](bug-unlisted-candidate.md). It was not seen on a cluster.

**Cause.** The voter's term was checked outside Ratis's lock. If its own election for that term began in between, Ratis took the request for a repetition of its vote for itself. Two leaders would also need it to win that election before the request is decided.

**Fix.** Both paths record their term before they read the other's, and refuse if they are equal. Holding Ratis's lock instead could deadlock, because a vote waits for a thread that takes it.

**Test.** `RatisVotesTest`, with stubs for Ratis.
