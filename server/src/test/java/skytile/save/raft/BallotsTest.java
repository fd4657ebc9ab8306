package skytile.save.raft;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.junit.jupiter.api.Test;

class BallotsTest {
  private static final RequestVoteRequestProto PRE_VOTE =
      RequestVoteRequestProto.newBuilder().setPreVote(true).setCandidateTerm(7).build();

  @Test
  void aFarVoterIsNotAskedEarlyButItsPreVoteCounts() {
    List<Integer> raised = new ArrayList<>();
    Ballots ballots =
        new Ballots(
            () -> 5,
            node -> node == 1,
            (node, request) -> {
              if (!request.getPreVote()) {
                raised.add(node);
              }
              var header = RaftRpcReplyProto.newBuilder().setSuccess(true);
              return completedFuture(
                  RequestVoteReplyProto.newBuilder().setServerReply(header).build());
            });

    assertThat(List.of(ballots.ask(1, PRE_VOTE), ballots.ask(2, PRE_VOTE)))
        .allMatch(reply -> reply.resultNow().getServerReply().getSuccess());
    assertThat(raised).containsExactly(1);
  }

  @Test
  void noVotersTermIsRaisedUntilAMajorityOfFiveGrantsThePreVote() {
    Set<Integer> willing = new HashSet<>(Set.of(1));
    List<Integer> raised = new ArrayList<>();
    Ballots ballots =
        new Ballots(
            () -> 5,
            _ -> true,
            (node, request) -> {
              if (!request.getPreVote()) {
                raised.add(node);
              }
              var header = RaftRpcReplyProto.newBuilder().setSuccess(willing.contains(node));
              return completedFuture(
                  RequestVoteReplyProto.newBuilder().setServerReply(header).build());
            });

    List.of(1, 2, 1, 2).forEach(node -> ballots.ask(node, PRE_VOTE).getNow(null));
    assertThat(raised).isEmpty();

    ballots.forget();
    willing.remove(1);
    willing.add(2);
    List.of(1, 2).forEach(node -> ballots.ask(node, PRE_VOTE).getNow(null));
    assertThat(raised).as("by a pre-vote from before the leader was last heard").isEmpty();

    willing.add(1);
    assertThat(List.of(ballots.ask(1, PRE_VOTE), ballots.ask(2, PRE_VOTE)))
        .allMatch(reply -> reply.resultNow().getServerReply().getSuccess());
    assertThat(raised).containsExactlyInAnyOrder(1, 2);
  }
}
