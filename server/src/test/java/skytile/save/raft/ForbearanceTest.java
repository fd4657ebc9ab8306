package skytile.save.raft;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skytile.world.Futures;

class ForbearanceTest {
  private long nanos;
  private long term;
  private boolean oldLeadersAnswer = true;
  private boolean takesConnections = true;
  private final Forbearance voter =
      new Forbearance(
          0,
          _ -> oldLeadersAnswer ? completedFuture(true) : Futures.unavailable("dead"),
          (_, _) -> completedFuture(takesConnections),
          () -> nanos);

  @Test
  void leadersThatKeepPausingSoonKeepTheLead() {
    SplittableRandom random = new SplittableRandom(1);
    elect(ofSeconds(1));
    for (int pause = 0; pause < 100; pause++) {
      Duration silence = ofMillis(random.nextInt(800, 3500));
      nanos += ofSeconds(10).toNanos();
      if (!voter.bars(0, silence)) {
        elect(silence);
      }
    }
    assertThat(term).isEqualTo(4);

    assertThat(voter.bars(0, ofSeconds(4))).as("a dead leader").isFalse();
    assertThat(voter.bars(leader(), ofSeconds(1))).as("one that has resigned").isFalse();
    nanos += Duration.ofMinutes(2).toNanos();
    assertThat(voter.bars(0, ofMillis(700))).as("after a calm").isFalse();
  }

  @Test
  void aLeaderThatIsSilentForMostOfTheTimeIsNotBorneWith() {
    SplittableRandom random = new SplittableRandom(2);
    for (int alarm = 0; alarm < 4; alarm++) {
      elect(ofSeconds(1));
    }
    for (int round = 0; round < 100; round++) {
      voter.heardAfter(ofSeconds(random.nextInt(60)));
      Duration silence = ofMillis(random.nextInt(900, 3500));
      assertThat(keepsTheLeadFor(Duration.ofMinutes(5), silence, silence.multipliedBy(2))).isTrue();
      assertThat(keepsTheLeadFor(ofSeconds(20), silence, ofMillis(random.nextInt(200)))).isFalse();
      elect(silence);
    }
  }

  private boolean keepsTheLeadFor(Duration time, Duration silence, Duration awake) {
    Duration beat = ofMillis(20);
    for (long end = nanos + time.toNanos(); nanos < end; nanos += silence.plus(awake).toNanos()) {
      if (!voter.bars(0, silence)) {
        return false;
      }
      voter.elected(leader(), term, silence);
      voter.heardAfter(silence);
      for (int beats = 0; beats < awake.dividedBy(beat); beats++) {
        voter.heardAfter(beat);
      }
    }
    return true;
  }

  @Test
  void neitherHandOversNorDeathsDelayTheNextElection() {
    for (int round = 0; round < 10; round++) {
      oldLeadersAnswer = round % 2 == 0;
      elect(oldLeadersAnswer ? ofMillis(50) : ofSeconds(1));
    }
    assertThat(voter.bars(0, ofMillis(700))).isFalse();
  }

  @Test
  void aLeaderThatIsGoneIsBorneWithOnlyIfOthersSeemedSoAndWereNot() {
    elect(ofSeconds(1));
    for (boolean isThere : new boolean[] {true, true, true, false, false}) {
      assertThat(isBorneWith(false)).isFalse();
      var _ = isBorneWith(isThere);
      elect(ofSeconds(1));
    }
    assertThat(isBorneWith(false)).as("after two pauses of whole machines").isTrue();

    nanos += Duration.ofMinutes(2).toNanos();
    for (int alarm = 0; alarm < 3; alarm++) {
      var _ = isBorneWith(true);
      elect(ofSeconds(1));
    }
    assertThat(isBorneWith(false)).as("a dead one, after starved ones").isFalse();
    assertThat(isBorneWith(true)).as("a starved one").isTrue();
  }

  private boolean isBorneWith(boolean isThere) {
    takesConnections = isThere;
    voter.heardAfter(ofMillis(100));
    voter.tick(ofMillis(400));
    return voter.bars(0, ofMillis(700));
  }

  /** A busy machine can only make the last election later. */
  @Test
  void realVotersWaitLongerAfterFalseAlarmsAndStillElect(@TempDir Path root) {
    try (Voters voters = new Voters(root, 3)) {
      Duration last = Duration.ZERO;
      for (int round = 0; round < 6; round++) {
        voters.assertNothingLost(0, 1, 2);
        int old = voters.leader().id();
        long startNanos = System.nanoTime();
        voters.lose(call -> call.from() == old);
        voters.await("another leader", () -> voters.leader().id() != old);
        last = Duration.ofNanos(System.nanoTime() - startNanos);
        voters.lose(_ -> false);
      }
      assertThat(last).isGreaterThan(ofSeconds(2));
      voters.assertNothingLost(0, 1, 2);
    }
  }

  @Test
  void aLeaderResignsNeitherForItsOwnPauseNorForReplicatorsThatHaveYetToStart(@TempDir Path root) {
    try (Voters voters = new Voters(root, 5)) {
      voters.await(
          "Raft to count every follower as heard through a pause of two seconds",
          () ->
              quorumOf(voters).replicators().stream()
                      .map(it -> it.getFollower().getLastRpcResponseTime())
                      .filter(heard -> heard.elapsedTimeMs() < -2000)
                      .count()
                  == 4);
      voters.await(
          "Raft to stop watching for pauses",
          () ->
              Thread.getAllStackTraces().keySet().stream()
                  .noneMatch(it -> it.getName().startsWith("JvmPauseMonitor")));

      Quorum quorum = quorumOf(voters);
      quorum.replicators().stream().skip(1).forEach(quorum::remove);
      assertThat(quorum.isLost()).isFalse();
    }
  }

  private static Quorum quorumOf(Voters voters) {
    return voters.leader().log().session().orElseThrow().quorum();
  }

  private void elect(Duration silence) {
    term++;
    voter.elected(leader(), term, silence);
  }

  private int leader() {
    return 1 + (int) (term % 2);
  }
}
