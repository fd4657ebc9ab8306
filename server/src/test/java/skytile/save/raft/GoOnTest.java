package skytile.save.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.cluster.GivenUp;
import skytile.save.log.ReplicatedLog;
import skytile.save.rejoin.Descent;

/** An operator's order that comes at an awkward moment. */
@Execution(ExecutionMode.CONCURRENT)
class GoOnTest {
  @TempDir Path root;

  /** A voter gives no report while it reads its folder, or is being let in. */
  @Test
  void itPassesOverNoVoterThatRuns() {
    try (Voters voters = new Voters(root, 3)) {
      voters.assertNothingLost(0, 1, 2);
      voters.stop(2);
      voters.save("held by two", 10);
      voters.stop(0, 1);
      voters.wipe(1);
      IntStream.range(0, 3).forEach(voters::reboot);
      voters.lose(call -> call.to() == 0 && call.kind().equals("Ask"));
      IntStream.range(0, 3).forEach(voters::start);
      awaitWaiting(voters, 1, 2);

      assertThatThrownBy(voters.goOn(2)::join).hasMessageContaining("node 0 runs");

      voters.lose(_ -> false);
      voters.awaitGoOn(2);
      voters.assertNothingLost(0, 1, 2);
    }
  }

  /** One that hangs before it listens cannot be told from one that is stopped. */
  @Test
  void norASilentOneThatTheOrderDoesNotName() {
    try (Voters voters = new Voters(root, 3)) {
      voters.assertNothingLost(0, 1, 2);
      voters.stop(2);
      voters.save("held by two", 10);
      voters.stop(0, 1);
      voters.wipe(1);
      IntStream.range(0, 3).forEach(voters::reboot);
      IntStream.of(1, 2).forEach(voters::start);
      awaitWaiting(voters, 1, 2);

      for (GivenUp others : List.of(GivenUp.NOBODY, GivenUp.of(1))) {
        assertThatThrownBy(voters.goOn(2, others)::join).hasMessageContaining("add --without 0");
      }

      voters.start(0);
      voters.await(
          "the order",
          () -> voters.goOn(2, GivenUp.NOBODY).handle((_, failure) -> failure == null).join());
      voters.assertNothingLost(0, 1, 2);
    }
  }

  @Test
  void theLastOfTwoVotersNamesTheOrderThatEndsItsWait() {
    try (Voters voters = new Voters(root, 2)) {
      voters.assertNothingLost(0, 1);
      voters.stop(0);

      voters.await("advice", () -> voters.node(1).log().waitingFor().contains("--without 0"));

      voters.awaitGoOn(1);
      voters.assertNothingLost(1);
    }
  }

  /** Half of them hold every entry between them, but only a majority may go on. */
  @Test
  void twoOfFourGoOnOnlyWithAThirdAndLoseNothing() {
    try (Voters voters = new Voters(root, 4)) {
      voters.assertNothingLost(0, 1, 2, 3);
      voters.stop(0);
      voters.save("missed by one", 10);
      voters.stop(1, 2, 3);
      IntStream.range(0, 4).forEach(voters::reboot);
      IntStream.of(0, 1).forEach(voters::start);
      awaitWaiting(voters, 0, 1);

      assertThatThrownBy(voters.goOn(0)::join).hasMessageContaining("a majority of the voters");

      voters.wipe(2);
      voters.start(2);
      voters.awaitGoOn(0);
      voters.assertNothingLost(0, 1, 2);
    }
  }

  /** The voter was let in without the log that it could not read, and was never refilled. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void norOneWhoseSetAsideLogFailsToRead(boolean reboots) throws IOException {
    try (Voters voters = new Voters(root, 3)) {
      voters.assertNothingLost(0, 1, 2);
      voters.stop(2);
      voters.save("held by two", 10);
      voters.stop(0);
      Path segment = voters.segments(0).getLast();
      Path hidden = Files.move(segment, root.resolve("hidden"));
      Path failing = Files.createDirectory(root.resolve("failing"));
      Path link = Files.createSymbolicLink(root.resolve("link"), failing);
      Files.createSymbolicLink(segment, link);
      voters.lose(call -> call.to() == 0 && !call.kind().equals("Ask"));
      Voters.Node unread = voters.start(0);
      voters.await("its entry", () -> unread.log().session().isPresent());
      voters.stop(1);
      voters.wipe(1);
      voters.lose(_ -> false);
      if (reboots) {
        voters.stop(0);
        voters.reboot(0);
        voters.start(0);
      }
      IntStream.of(1, 2).forEach(voters::reboot);
      IntStream.of(1, 2).forEach(voters::start);
      awaitWaiting(voters, 1, 2);

      assertThatThrownBy(voters.goOn(2)::join).hasMessageContaining("node 0 (host) fail");

      Files.move(hidden, link, StandardCopyOption.ATOMIC_MOVE);
      voters.awaitGoOn(2);
      voters.assertNothingLost(0, 1, 2);
    }
  }

  @Test
  void theLastOfTwoGoesOnAloneAndTheOtherMayComeBack() {
    try (Voters voters = new Voters(root, 2)) {
      voters.save("on both", 10);
      voters.stop(1);
      voters.await("the resignation", () -> !voters.node(0).log().waitingFor().isEmpty());
      assertThatThrownBy(voters.goOn(0, GivenUp.NOBODY)::join).hasMessageContaining("--without 1");

      voters.awaitGoOn(0);
      voters.save("alone", 10);
      voters.stop(0);
      voters.start(0);
      voters.assertNothingLost(0);
      assertThat(voters.leader().log().voters()).containsExactly(0);

      voters.start(1);
      voters.changeTo(0, 1);
      voters.assertNothingLost(0, 1);
    }
  }

  /** An upgrade would otherwise log a go-on of long ago as a new loss, if such a voter led. */
  @Test
  void anEmptyFolderThatJoinsLaterHasNotSeenTheOrderButOneThatTookItHas() {
    try (Voters voters = new Voters(root, 3)) {
      voters.assertNothingLost(0, 1, 2);
      voters.stop(0, 1, 2);
      voters.wipe(0);
      voters.wipe(1);
      IntStream.range(0, 3).forEach(voters::reboot);
      IntStream.of(1, 2).forEach(voters::start);
      awaitWaiting(voters, 1, 2);
      voters.awaitGoOn(2);
      voters.assertNothingLost(1, 2);
      voters.start(0);
      voters.assertNothingLost(0, 1, 2);

      assertThat(
              IntStream.range(0, 3)
                  .map(id -> ReplicatedLog.goOns(voters.node(id).log().termAtStart())))
          .containsExactly(1, 0, 0);
    }
  }

  /** To its own folder, the other two might as well have gone on without it. */
  @Test
  void butNotWhileAThirdNodeIsSilent() {
    try (Voters voters = new Voters(root, 2)) {
      voters.save("on both", 10);
      voters.stop(0, 1);
      voters.list(0, 1, 2);
      voters.reboot(0);
      voters.start(0);
      awaitWaiting(voters, 0);

      assertThatThrownBy(voters.goOn(0)::join).hasMessageContaining("a majority");
    }
  }

  /** A link to itself fails each read. Moving it away is the operator's way out. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void norOneWhoseReadsFail(boolean isMended) throws IOException {
    try (Voters voters = new Voters(root, 3)) {
      voters.assertNothingLost(0, 1, 2);
      voters.stop(2);
      voters.save("held by two", 10);
      voters.stop(0, 1);
      voters.wipe(1);
      Path segment = voters.segments(0).getLast();
      Path hidden = Files.move(segment, root.resolve("hidden"));
      Files.createSymbolicLink(segment, segment);
      IntStream.range(0, 3).forEach(voters::reboot);
      IntStream.range(0, 3).forEach(voters::start);
      awaitWaiting(voters, 0, 1, 2);

      assertThatThrownBy(voters.goOn(2)::join).hasMessageContaining("node 0 (host) fail");

      if (isMended) {
        Files.move(hidden, segment, StandardCopyOption.ATOMIC_MOVE);
      } else {
        Files.delete(segment);
        voters.forgive();
      }
      voters.awaitGoOn(2);
      voters.assertNothingLost(0, 1, 2);
    }
  }

  /** The first entries that it is refilled with name it as the only voter. */
  @Test
  void aHalfRefilledFounderDoesNotGoOnAlone() {
    try (Voters voters = new Voters(root, 1)) {
      for (int entry = 0; entry < 6; entry++) {
        voters.save("alone " + entry, 400_000);
      }
      voters.list(0, 1, 2);
      voters.start(1);
      voters.start(2);
      voters.changeTo(0, 1, 2);
      voters.assertNothingLost(0, 1, 2);
      voters.stop(0);
      voters.wipe(0);
      voters.save("without it", 10);
      voters.lose(call -> call.to() == 0 && VoterChangeTest.beginsAChange(call));
      Voters.Node founder = voters.start(0);
      voters.await(
          "the first entries",
          () -> founder.log().session().filter(it -> it.last().index() > 1).isPresent());
      voters.stop(0, 1, 2);
      voters.lose(_ -> false);
      voters.reboot(0);
      voters.start(0);
      awaitWaiting(voters, 0);

      assertThatThrownBy(voters.goOn(0)::join).hasMessageContaining("did not answer");

      voters.start(1);
      voters.start(2);
      voters.assertNothingLost(0, 1, 2);
    }
  }

  @ParameterizedTest
  @MethodSource("skytile.save.raft.RandomFaultsTest#seeds")
  void itMayBeGivenAgainAndAgain(long seed) {
    Random random = new Random(seed * 0x9E3779B97F4A7C15L);
    try (Voters voters = new Voters(root, 3)) {
      voters.assertNothingLost(0, 1, 2);
      voters.stop(2);
      for (int round = 0; round < 3; round++) {
        reboot(voters, 0, 1);
        voters.awaitGoOn(random.nextInt(2));
        for (int again = 0; again < 4; again++) {
          Voters.rest(Duration.ofMillis(random.nextInt(80)));
          voters.goOn(random.nextInt(2)).exceptionally(_ -> null).join();
        }
        voters.assertNothingLost(0, 1);
      }
    }
  }

  /** Otherwise the next order could be made without it, and part the voters between the two. */
  @Test
  void itIsAnsweredOnceTheVotersHaveTakenIt() {
    try (Voters voters = new Voters(root, 3)) {
      voters.assertNothingLost(0, 1, 2);
      voters.stop(2);
      reboot(voters, 0, 1);
      voters.awaitGoOn(0);

      assertThat(IntStream.of(0, 1).mapToObj(id -> voters.node(id).log().session()))
          .allMatch(it -> it.filter(in -> !in.descent().equals(Descent.UNBROKEN)).isPresent());
    }
  }

  @Test
  void anOrderThatArrivesTwiceRestartsNoVoter() throws IOException {
    try (Voters voters = new Voters(root, 3)) {
      voters.assertNothingLost(0, 1, 2);
      voters.stop(2);
      reboot(voters, 0, 1);
      List<Voters.Call> orders = new CopyOnWriteArrayList<>();
      voters.lose(call -> call.kind().equals("GoOn") && call.to() == 1 && !orders.add(call));
      voters.awaitGoOn(0);
      voters.assertNothingLost(0, 1);
      long starts = voters.starts(1);

      voters.repeat(orders.getLast());

      voters.assertNothingLost(0, 1);
      assertThat(voters.starts(1)).isEqualTo(starts);
    }
  }

  private static void reboot(Voters voters, int... ids) {
    voters.stop(ids);
    IntStream.of(ids).forEach(voters::reboot);
    IntStream.of(ids).forEach(voters::start);
    awaitWaiting(voters, ids);
  }

  private static void awaitWaiting(Voters voters, int... ids) {
    voters.await(
        "the wait",
        () ->
            IntStream.of(ids).allMatch(id -> voters.node(id).log().waitingFor().contains("go-on")));
  }
}
