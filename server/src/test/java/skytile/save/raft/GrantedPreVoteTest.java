package skytile.save.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skytile.save.rejoin.LogPosition;

class GrantedPreVoteTest {
  @Test
  void onlyALongerLogOrALowerIdInTheSameTermOutdoesItAndOnlyWithoutALeader() {
    LogPosition shorter = new LogPosition(3, 10);
    LogPosition longer = new LogPosition(3, 11);
    GrantedPreVote granted = new GrantedPreVote();
    assertThat(granted.isOutdoneBy(3, 2, longer)).isFalse();
    granted.note(3, 1, shorter);
    assertThat(granted.isOutdoneBy(3, 2, longer)).isTrue();
    assertThat(granted.isOutdoneBy(3, 2, shorter)).isFalse();
    assertThat(granted.isOutdoneBy(4, 2, longer)).isFalse();
    assertThat(granted.isOutdoneBy(3, 0, shorter)).isTrue();
    assertThat(granted.isOutdoneBy(3, 0, new LogPosition(3, 9))).isFalse();
    granted.forget();
    assertThat(granted.isOutdoneBy(3, 2, longer)).isFalse();
  }

  @Test
  void aVoterThatHasJustBackedAShorterLogBacksALongerOneButNotUnderALeader(@TempDir Path root) {
    try (Voters voters = new Voters(root, 5)) {
      voters.assertNothingLost(voters.others(-1));
      int leader = voters.leader().id();
      int deaf = voters.others(leader)[0];
      int asked = voters.others(leader)[1];
      AtomicReference<Voters.Call> preVote = new AtomicReference<>();
      voters.lose(
          call -> {
            if (call.kind().equals("Vote") && call.from() == deaf && call.to() == asked) {
              preVote.set(call);
            }
            return call.kind().equals("Vote") || call.to() == deaf;
          });
      voters.await("a pre-vote", () -> preVote.get() != null);
      assertThat(isGranted(voters, preVote.get(), 0)).isFalse();

      voters.stop(leader);
      voters.await("the first grant", () -> isGranted(voters, preVote.get(), 0));

      assertThat(isGranted(voters, preVote.get(), 1)).isTrue();
    }
  }

  private static boolean isGranted(Voters voters, Voters.Call preVote, int moreEntries) {
    RaftCalls.Vote vote = preVote.as(RaftCalls.Vote.class);
    var request = Protos.parse(RequestVoteRequestProto.parser(), vote.request()).toBuilder();
    var last = request.getCandidateLastEntryBuilder();
    last.setIndex(last.getIndex() + moreEntries);
    byte[] reply =
        voters.askInstead(
            preVote, new RaftCalls.Vote(request.build().toByteArray(), vote.descent()));
    return Protos.parse(RequestVoteReplyProto.parser(), reply).getServerReply().getSuccess();
  }
}
