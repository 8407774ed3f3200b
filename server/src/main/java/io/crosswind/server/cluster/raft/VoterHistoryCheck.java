package io.crosswind.server.cluster.raft;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.RaftServer;
import org.jspecify.annotations.Nullable;

/** Keeps this voter's log apart from one with another {@link VoterHistory}. */
final class VoterHistoryCheck {
  private record Leadership(String leader, long term) {}

  /** By log ID, the term of the leader for which this node erased its log and its stored term. */
  private final Map<Long, Long> replacementTerms = new ConcurrentHashMap<>();

  private volatile @Nullable Leadership acceptedLeadership;
  private volatile boolean hasMissedChange;

  /** Must be called whenever the Ratis server starts or stops. */
  void resetLeadership() {
    acceptedLeadership = null;
    hasMissedChange = false;
  }

  /**
   * Returns whether this copy must be replaced. It lacks a committed change of voters, so it may be
   * a backup that has diverged, even with the terms and indexes of the leader's log.
   */
  boolean hasMissedChange() {
    return hasMissedChange;
  }

  /** Throws if {@code follower} must not process a request of {@code leader}. */
  void checkLeader(
      RaftServer.Division follower,
      long logId,
      String leader,
      long term,
      VoterHistory leaderHistory)
      throws IOException {
    VoterHistory localHistory = VoterHistory.readConfiguration(follower.getRaftConf());
    checkSender(localHistory, leaderHistory, term, replacementTerms.getOrDefault(logId, -1L));
    var leadership = new Leadership(leader, term);
    // Ratis refuses an earlier term, and tells that leader the current one.
    if (leadership.equals(acceptedLeadership) || term < follower.getInfo().getCurrentTerm()) {
      return;
    }
    if (follower.getRaftLog().getNextIndex() > 0
        && !localHistory.containsCommittedChanges(leaderHistory)) {
      replacementTerms.merge(logId, term, Math::max);
      hasMissedChange = true;
      throw new IOException("this node's log lacks a committed change of voters");
    }
    acceptedLeadership = leadership;
  }

  /** Throws if {@code voter} must not process a vote request. */
  void checkCandidate(
      RaftServer.Division voter,
      long logId,
      RequestVoteRequestProto request,
      VoterHistory candidateHistory)
      throws IOException {
    checkSender(
        VoterHistory.readConfiguration(voter.getRaftConf()),
        candidateHistory,
        request.getCandidateTerm() + (request.getPreVote() ? 1 : 0),
        replacementTerms.getOrDefault(logId, -1L) + 1);
  }

  private static void checkSender(
      VoterHistory localHistory, VoterHistory senderHistory, long term, long minTerm)
      throws IOException {
    if (!senderHistory.containsCommittedChanges(localHistory)) {
      throw new IOException("the sender's log lacks a committed change of voters");
    }
    if (term < minTerm) {
      throw new IOException("the sender's term %d is below %d".formatted(term, minTerm));
    }
  }
}
