package io.crosswind.server.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.LifeCycle;
import org.junit.jupiter.api.Test;

/** The voter reads term 1, and its own election for term 2 starts before Ratis decides the vote. */
class RatisVotesTest {
  private final RatisVotes votes =
      new RatisVotes(createStub(ElectionPolicy.class, Map.of("hasOutdatedPeer", false)));

  @Test
  void grantsNoVoteToAnUnlistedCandidateInTheTermOfItsOwnCampaign() throws IOException {
    votes.recordOwnCampaign(2);

    assertThatThrownBy(() -> requestVote(2)).hasMessageContaining("campaigns in term 2");
    assertThat(requestVote(3)).isTrue();
  }

  @Test
  void requestsNoVotesInATermThatItHasGrantedToAnUnlistedCandidate() throws IOException {
    assertThat(requestVote(2)).isTrue();

    assertThatThrownBy(() -> votes.recordOwnCampaign(2)).hasMessageContaining("votes for another");
    votes.recordOwnCampaign(3);
  }

  /** Like Ratis, the stub grants a request under the voter's own ID. */
  private boolean requestVote(long term) throws IOException {
    var grant =
        RequestVoteReplyProto.newBuilder()
            .setServerReply(RaftRpcReplyProto.newBuilder().setSuccess(true))
            .build();
    RaftServer.Division voter =
        createStub(
            RaftServer.Division.class,
            Map.of(
                "getId", RaftPeerId.valueOf("voter"),
                "getRaftConf",
                    createStub(
                        RaftConfiguration.class,
                        Map.of("getCurrentPeers", List.of(), "getPreviousPeers", List.of())),
                "getInfo",
                    createStub(
                        DivisionInfo.class,
                        Map.of("getCurrentTerm", 1L, "getLifeCycleState", LifeCycle.State.RUNNING)),
                "getRaftServer", createStub(RaftServer.class, Map.of("requestVote", grant))));
    var request = RequestVoteRequestProto.newBuilder().setCandidateTerm(term);
    request.getServerRequestBuilder().setRequestorId(RaftPeerId.valueOf("new").toByteString());
    return votes
        .requestVote(voter, request.build(), new VoterHistory("0001", "0001"))
        .getServerReply()
        .getSuccess();
  }

  private static <T> T createStub(Class<T> type, Map<String, Object> resultsByMethod) {
    return Reflection.newProxy(type, (_, method, _) -> resultsByMethod.get(method.getName()));
  }
}
