package skytile.save.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skytile.cluster.Timeouts;
import skytile.save.rejoin.LogPosition;

class ElectionTimerTest {
  private static final LogPosition SHORT = new LogPosition(3, 10);
  private static final LogPosition LONG = new LogPosition(3, 11);

  @Test
  void aFollowerStandsOnlyForAWhileAfterSevenQuietTicksAndNeverBeforeItHasHadALeader() {
    ElectionTimer timer = new ElectionTimer(0);
    assertThat(dueAmong(20, timer)).isEmpty();
    timer.reset();
    assertThat(dueAmong(7, timer)).isEmpty();
    timer.reset();
    assertThat(dueAmong(20, timer)).containsExactly(8, 9, 10, 11);
  }

  @Test
  void ofTwoThatStandAtOnceTheLongerLogGoesOnAndThenTheLowerId() {
    ElectionTimer first = standing(0);
    ElectionTimer second = standing(1);
    assertThat(first.outranks(1, LONG, SHORT)).isFalse();
    assertThat(first.outranks(1, LONG, LONG)).isTrue();
    assertThat(second.outranks(0, LONG, LONG)).isFalse();
    second.stop();
    assertThat(List.of(first.tick(), second.tick())).containsExactly(true, false);
  }

  @Test
  void aFollowerThatAloneLosesTheLeaderDoesNotDeposeIt(@TempDir Path root) {
    try (Voters voters = new Voters(root, 3)) {
      voters.assertNothingLost(0, 1, 2);
      Voters.Node leader = voters.leader();
      long term = leader.copy().term();
      int deaf = voters.others(leader.id())[0];
      voters.lose(call -> call.from() == leader.id() && call.to() == deaf);
      voters.await("its timer", () -> !voters.node(deaf).log().wasLedWithin(Timeouts.SILENT));
      voters.lose(_ -> false);
      voters.assertNothingLost(0, 1, 2);

      assertThat(voters.leader().copy().term()).isEqualTo(term);
    }
  }

  private static ElectionTimer standing(int self) {
    ElectionTimer timer = new ElectionTimer(self);
    timer.reset();
    assertThat(dueAmong(8, timer)).containsExactly(8);
    return timer;
  }

  private static List<Integer> dueAmong(int ticks, ElectionTimer timer) {
    return IntStream.rangeClosed(1, ticks).filter(_ -> timer.tick()).boxed().toList();
  }
}
