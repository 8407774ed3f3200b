package io.crosswind.server.cluster.raft;

import java.io.IOException;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.LifeCycle;

/**
 * Lets a voter vote for one that was added while it was down. Raft allows that, and a majority may
 * need it, but Ratis refuses a candidate that its own configuration does not list. It also refuses
 * every vote on a new voter that has not yet stored the entry that adds it.
 */
final class RatisVotes {
  private final ElectionPolicy electionPolicy;

  // Each side writes its term before it reads the other's, so at most one uses a term's vote.
  private volatile long ownCampaignTerm;
  private volatile long unlistedCandidateTerm;

  RatisVotes(ElectionPolicy electionPolicy) {
    this.electionPolicy = electionPolicy;
  }

  /**
   * Precedes each vote request of this node. Throws if its vote of {@code term} may go to an
   * unlisted candidate, which Ratis cannot distinguish from its vote for itself.
   */
  void recordOwnCampaign(long term) throws IOException {
    ownCampaignTerm = term;
    if (unlistedCandidateTerm == term) {
      throw new IOException("this node votes for another in term " + term);
    }
  }

  /**
   * For such a candidate, Ratis decides and stores the vote as one for this node itself. It would
   * repeat that vote for a second candidate, so only the first request of a term is passed on.
   */
  synchronized RequestVoteReplyProto requestVote(
      RaftServer.Division voter, RequestVoteRequestProto request, VoterHistory candidateHistory)
      throws IOException {
    ByteString candidate = request.getServerRequest().getRequestorId();
    RaftConfiguration configuration = voter.getRaftConf();
    synchronized (voter) {
      if (voter.getInfo().getLifeCycleState() == LifeCycle.State.STARTING) {
        return decideVoteOfNewVoter(voter, request, candidateHistory);
      }
    }
    if (configuration.getPeer(RaftPeerId.valueOf(candidate)) != null
        || candidateHistory.countChanges()
            <= VoterHistory.readConfiguration(configuration).countChanges()
        // Several such voters may be backups that have forgotten entries which the candidate lacks.
        || electionPolicy.hasOutdatedPeer(candidateHistory.countChanges())
        || (!request.getPreVote()
            && request.getCandidateTerm() <= voter.getInfo().getCurrentTerm())) {
      return voter.getRaftServer().requestVote(request);
    }
    if (!request.getPreVote()) {
      unlistedCandidateTerm = request.getCandidateTerm();
      // This node may have started its own election since the check of its term.
      if (ownCampaignTerm == request.getCandidateTerm()) {
        throw new IOException("this node campaigns in term " + request.getCandidateTerm());
      }
    }
    RequestVoteRequestProto.Builder ownRequest = request.toBuilder();
    ownRequest.getServerRequestBuilder().setRequestorId(voter.getId().toByteString());
    RequestVoteReplyProto.Builder reply =
        voter.getRaftServer().requestVote(ownRequest.build()).toBuilder();
    reply.getServerReplyBuilder().setRequestorId(candidate);
    return reply.build();
  }

  /** Such a voter never campaigns, and grants at most one request of each term. */
  private RequestVoteReplyProto decideVoteOfNewVoter(
      RaftServer.Division voter, RequestVoteRequestProto request, VoterHistory candidateHistory)
      throws IOException {
    VoterHistory history = VoterHistory.readConfiguration(voter.getRaftConf());
    if (candidateHistory.countChanges() <= history.countChanges()
        || (!history.containsCommittedChanges(candidateHistory)
            && electionPolicy.hasOutdatedPeer(candidateHistory.countChanges()))) {
      throw new IOException("this node's log does not list it as a voter");
    }
    ByteString candidate = request.getServerRequest().getRequestorId();
    boolean isGranted =
        (request.getPreVote() || request.getCandidateTerm() > voter.getInfo().getCurrentTerm())
            && TermIndex.valueOf(request.getCandidateLastEntry()).compareTo(getLastEntry(voter))
                >= 0;
    if (isGranted && !request.getPreVote()) {
      RatisInternals.storeVote(voter, request.getCandidateTerm(), RaftPeerId.valueOf(candidate));
    }
    return RequestVoteReplyProto.newBuilder()
        .setServerReply(
            RaftRpcReplyProto.newBuilder()
                .setRequestorId(candidate)
                .setReplyId(voter.getId().toByteString())
                .setRaftGroupId(request.getServerRequest().getRaftGroupId())
                .setCallId(request.getServerRequest().getCallId())
                .setSuccess(isGranted))
        .setTerm(voter.getInfo().getCurrentTerm())
        .setLastEntry(getLastEntry(voter).toProto())
        .build();
  }

  private static TermIndex getLastEntry(RaftServer.Division voter) throws IOException {
    TermIndex entry = voter.getRaftLog().getLastEntryTermIndex();
    SnapshotInfo snapshot = voter.getStateMachine().getLatestSnapshot();
    if (entry == null && snapshot == null) {
      throw new IOException("this node's log is empty");
    }
    return entry != null ? entry : snapshot.getTermIndex();
  }
}
