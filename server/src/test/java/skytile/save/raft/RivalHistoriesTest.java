package skytile.save.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.save.raft.Voters.Node;
import skytile.save.rejoin.Voter;
import skytile.world.Folders;

/** Logs that could go on unknown to each other: from before a growth, or across two go-ons. */
@Execution(ExecutionMode.CONCURRENT)
class RivalHistoriesTest {
  @TempDir Path root;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aFolderFromBeforeTheGrowthWaitsForTheNodesThatTheSettingsOrTheMapName(boolean bySettings)
      throws IOException {
    try (Voters voters = new Voters(root, 1)) {
      voters.assertNothingLost(0);
      if (bySettings) {
        voters.list(0, 1, 2);
      } else {
        voters.node(0).log().hearOf(Voters.members(0, 1, 2));
        voters.await("the roster", () -> Files.exists(voters.folder(0).resolve("members")));
      }
      growAndRollBack(voters, 0, 1, 2);

      Node old = voters.start(0);
      voters.assertNoLeader();
      assertThat(old.log().waitingFor()).contains("waiting for node 1", "node 2");
      voters.start(1);
      voters.start(2);
      voters.assertNothingLost(0, 1, 2);
    }
  }

  @Test
  void aVoterThatForgotEvenTheOthersNamesStopsWhenTheyCallAndNoLogIsLost() throws IOException {
    try (Voters voters = new Voters(root, 1)) {
      growAndRollBack(voters, 0, 1, 2);
      voters.start(0);
      voters.leader();

      voters.start(1);
      voters.start(2);
      for (int id = 0; id < 3; id++) {
        Node node = voters.node(id);
        voters.await("the report", () -> node.log().waitingFor().contains("two histories"));
      }
      voters.assertNoLeader();
      assertThatThrownBy(voters.goOn(1)::join).hasMessageContaining("two histories");

      voters.stop(0, 1, 2);
      Node again = voters.start(0);
      voters.await("the wait", () -> again.log().waitingFor().contains("waiting for node 1"));
      voters.stop(0);
      voters.start(1);
      voters.start(2);
      voters.awaitGoOn(1);
      voters.assertNothingLost(1, 2);
      voters.start(0);
      voters.assertNothingLost(0, 1, 2);
    }
  }

  @Test
  void aLoneVoterThatHasHeardOfItsRivalsOnceNeverLeadsAgain() throws IOException {
    try (Voters voters = new Voters(root, 1)) {
      growAndRollBack(voters, 0, 1, 2);
      Node first = voters.start(0);
      voters.leader();

      voters.lose(call -> call.from() == 0 && !first.log().waitingFor().isEmpty());
      voters.start(1);
      voters.await("it to stop", () -> !first.log().waitingFor().isEmpty());
      voters.stop(1);

      voters.await("the wait", () -> first.log().waitingFor().contains("waiting for node 1"));
      voters.assertNoLeader();
    }
  }

  /** A folder in a file's place fails each read and write of it. */
  @ParameterizedTest
  @ValueSource(strings = {"voter", "members"})
  void notEvenIfItsDiskFailsAsItHearsOfThem(String failing) throws IOException {
    try (Voters voters = new Voters(root, 1)) {
      growAndRollBack(voters, 0, 1, 2);
      Node first = voters.start(0);
      voters.leader();
      Path file = voters.folder(0).resolve(failing);

      voters.lose(call -> call.from() == 0 && !first.log().waitingFor().isEmpty());
      voters.delayReplies(call -> call.from() + call.to() == 1 ? spoil(file) : Duration.ZERO);
      voters.start(1);
      voters.await("the error", () -> first.log().waitingFor().contains("disk fails"));
      voters.delayReplies(_ -> Duration.ZERO);
      voters.stop(1);
      Files.delete(file);

      voters.await("the wait", () -> first.log().waitingFor().contains("waiting for node 1"));
      voters.assertNoLeader();
    }
  }

  @Test
  void norIfItsDiskFailsAllTheTimeThatTheyCall() throws IOException {
    try (Voters voters = new Voters(root, 1)) {
      growAndRollBack(voters, 0, 1, 2);
      Node first = voters.start(0);
      Path file = voters.folder(0).resolve("members");
      voters.leader();
      spoil(file);
      first.log().hearOf(Voters.members(0));
      voters.await("the error", () -> first.log().waitingFor().contains("disk fails"));

      AtomicInteger calls = new AtomicInteger();
      voters.delayReplies(
          call -> {
            calls.addAndGet(
                call.from() == 1 && call.to() == 0 && call.kind().endsWith("Ask") ? 1 : 0);
            return Duration.ZERO;
          });
      voters.start(1);
      voters.await("its calls", () -> calls.get() > 1);
      voters.stop(1);
      Files.delete(file);

      voters.await("the wait", () -> first.log().waitingFor().contains("waiting for node 1"));
      voters.assertNoLeader();
    }
  }

  @Test
  void aLoneVoterThatCannotCallOutStopsWhenARivalAsks() throws IOException {
    try (Voters voters = new Voters(root, 1)) {
      growAndRollBack(voters, 0, 1, 2);
      Node first = voters.start(0);
      voters.leader();

      voters.lose(call -> call.from() == 0);
      voters.start(1);

      voters.await("the wait", () -> first.log().waitingFor().contains("waiting for node 1"));
      voters.stop(1);
      voters.assertNoLeader();
    }
  }

  @Test
  void orWhenOneThatCannotCallItAnswersOnce() throws IOException {
    try (Voters voters = new Voters(root, 1)) {
      growAndRollBack(voters, 0, 1, 2);
      Files.move(voters.folder(1), root.resolve("rival"));
      Node first = voters.start(0);
      voters.leader();
      AtomicInteger calls = new AtomicInteger();
      voters.lose(
          call -> call.from() == 0 && call.kind().endsWith("Ask") && calls.incrementAndGet() < 0);
      voters.start(1); // with no log, so that only its address is learnt
      voters.await("a call back", () -> calls.get() > 0);
      voters.stop(1);
      voters.wipe(1);
      voters.reboot(1);
      Files.move(root.resolve("rival"), voters.folder(1));

      voters.lose(call -> call.from() == 1 || !first.log().waitingFor().isEmpty());
      voters.start(1);

      voters.await("the wait", () -> first.log().waitingFor().contains("waiting for node 1"));
    }
  }

  /** The others never lacked a leader, so none of them asks anything. */
  @Test
  void orWhenTheirLeaderCalls() throws IOException {
    try (Voters voters = new Voters(root, 1)) {
      grow(voters, 0, 1, 2);
      voters.stop(0);
      voters.assertNothingLost(1, 2);
      rollBack(voters);
      voters.lose(call -> call.from() == 0 || call.to() == 0);
      Node first = voters.start(0);
      voters.await("it to lead", () -> first.copy().term() > 0);

      voters.lose(call -> call.from() == 0 || (call.to() == 0 && call.kind().endsWith("Ask")));

      voters.await("the wait", () -> first.log().waitingFor().contains("waiting for node"));
    }
  }

  @Test
  void orWhenALeaderShowsItsLogAfterTheVoteHasMovedAway() throws IOException {
    try (Voters voters = new Voters(root, 1)) {
      grow(voters, 0, 1, 2);
      voters.stop(0);
      voters.changeTo(1, 2);
      rollBack(voters);
      voters.lose(call -> call.from() == 0 || call.to() == 0);
      Node first = voters.start(0);
      voters.await("it to lead", () -> first.copy().term() > 0);
      voters.lose(call -> call.from() == 0);

      voters.await(
          "the wait",
          () -> {
            Stream.of(1, 2)
                .forEach(id -> voters.node(id).log().showTo(Voters.members(0).getFirst()).join());
            return first.log().waitingFor().contains("waiting for node");
          });
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLoneVoterWaitsWhileItCannotReadWhoElseMayVote(boolean isDamaged) throws IOException {
    try (Voters voters = new Voters(root, 1)) {
      voters.assertNothingLost(0);
      voters.stop(0);
      voters.reboot(0);
      Path roster = voters.folder(0).resolve("members");
      if (isDamaged) {
        Files.write(roster, new byte[40]);
      } else {
        Files.createDirectory(roster);
      }

      Node first = voters.start(0);
      voters.assertNoLeader();
      assertThat(first.log().waitingFor()).contains("disk fails", "members");
      Files.delete(roster);
      voters.assertNothingLost(0);
    }
  }

  private static Duration spoil(Path file) {
    try {
      Files.deleteIfExists(file);
      Files.createDirectory(file);
      return Duration.ZERO;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The other needs its vote, and Ratis gives none to a node that its own log does not name. */
  @Test
  void aFolderFromBeforeTheGrowthToTwoVotersIsRefilled() throws IOException {
    try (Voters voters = new Voters(root, 1)) {
      voters.list(0, 1);
      growAndRollBack(voters, 0, 1);
      voters.start(0);
      voters.start(1);

      voters.assertNothingLost(0, 1);
    }
  }

  @Test
  void aVoterThatHasLostTheRecordOfItsBreaksIsNoRival() throws IOException {
    try (Voters voters = new Voters(root, 1)) {
      voters.start(1);
      voters.start(2);
      voters.changeTo(0, 1, 2);
      voters.assertNothingLost(0, 1, 2);
      voters.stop(1);
      Voters.flip(voters.folder(1).resolve("voter"), 10);
      Voters.flip(voters.folder(1).resolve("descent"), 10);
      voters.start(1);

      voters.assertNothingLost(0, 1, 2);
    }
  }

  @Test
  void norIsOneThatStartsWithoutThatRecordWhileTheOthersAreAway() throws IOException {
    try (Voters voters = new Voters(root, 1)) {
      voters.start(1);
      voters.start(2);
      voters.changeTo(0, 1, 2);
      voters.assertNothingLost(0, 1, 2);
      voters.stop(0, 1, 2);
      Voters.flip(voters.folder(1).resolve("voter"), 10);
      Voters.flip(voters.folder(1).resolve("descent"), 10);
      Node alone = voters.start(1);
      voters.await("its verdict", () -> alone.log().waitingFor().contains("waiting for"));
      voters.start(0);
      voters.start(2);

      voters.assertNothingLost(0, 1, 2);
    }
  }

  /** The last node may be one that is about to join. */
  @Test
  void aNodeThatLeftBeforeThisOneJoinedIsNoWitness() {
    try (Voters voters = new Voters(root, 1)) {
      voters.list(0, 1, 2, 3);
      Roster roster = new Roster(voters.settings(2));
      roster.hear(Voters.members(1, 2));
      roster.save();
      roster.hear(Voters.members(2));
      roster.save();

      assertThat(new Roster(voters.settings(2)).witnesses())
          .extracting(Voter::id)
          .containsExactly(3);
    }
  }

  private void growAndRollBack(Voters voters, int... ids) throws IOException {
    grow(voters, ids);
    voters.stop(ids);
    IntStream.of(ids).forEach(voters::reboot);
    rollBack(voters);
  }

  private void grow(Voters voters, int... ids) throws IOException {
    voters.save("before the copy", 10);
    voters.stop(0);
    Folders.copy(voters.folder(0), root.resolve("older"));
    IntStream.of(ids).forEach(voters::start);
    long trim = voters.save("in a snapshot that names one voter", 10);
    voters.node(0).log().trim(trim, voters.node(0).copy().snapshot(trim));
    voters.changeTo(ids);
    voters.assertNothingLost(ids);
  }

  private void rollBack(Voters voters) throws IOException {
    voters.reboot(0);
    Folders.copy(root.resolve("older"), voters.folder(0));
  }

  @Test
  void theFirstNodeComesBackEmptyAfterItHasLostItsVote() {
    try (Voters voters = new Voters(root, 1)) {
      voters.list(0, 1, 2);
      voters.start(1);
      voters.start(2);
      voters.changeTo(1, 2);
      voters.stop(0);
      voters.wipe(0);
      voters.reboot(0);
      voters.assertNothingLost(1, 2);

      Node first = voters.start(0);
      voters.await("it to be idle", () -> first.log().waitingFor().isEmpty());
      voters.changeTo(0, 1, 2);
      voters.assertNothingLost(0, 1, 2);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLoneVoterDoesNotWaitAgainForANodeThatIsGone(boolean byTheMap) throws IOException {
    try (Voters voters = new Voters(root, 1)) {
      voters.assertNothingLost(0);
      voters.list(0, 1);
      if (byTheMap) {
        Path roster = voters.folder(0).resolve("members");
        voters.node(0).log().hearOf(Voters.members(0, 1));
        voters.await("the roster", () -> Files.exists(roster));
        voters.node(0).log().hearOf(Voters.members(0));
        voters.await("the removal", () -> new Roster(voters.settings(0)).witnesses().isEmpty());
      } else {
        rebootAndStart(voters, 0);
        voters.awaitGoOn(0);
        voters.assertNothingLost(0);
      }

      rebootAndStart(voters, 0);
      voters.assertNothingLost(0);
    }
  }

  /** With two go-ons first, the returning voter's terms are above any that the last can choose. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aVoterFromAnEarlierGoOnNeverWinsAgainstThoseOfTheLast(boolean rebooted) throws IOException {
    try (Voters voters = new Voters(root, 3)) {
      voters.assertNothingLost(0, 1, 2);
      voters.stop(2);
      for (int time = 0; time < 2; time++) {
        rebootAndStart(voters, 0, 1);
        voters.awaitGoOn(0);
        voters.save("given up " + time, 10);
      }
      voters.stop(0, 1);
      voters.wipe(1);
      IntStream.range(rebooted ? 0 : 1, 3).forEach(voters::reboot);
      voters.forgive();
      voters.start(1);
      voters.start(2);
      voters.awaitGoOn(1);
      voters.assertNothingLost(1, 2);

      voters.stop(1, 2);
      voters.start(2);
      Node back = voters.start(0);
      voters.assertNoLeader();
      voters.start(1);
      voters.assertNothingLost(0, 1, 2);

      assertThat(back.copy().names()).noneMatch(name -> name.startsWith("given up"));
      List<Path> kept =
          Voters.files(voters.folder(0)).stream()
              .filter(file -> file.toString().contains("given-up-"))
              .toList();
      assertThat(kept).anyMatch(file -> file.getFileName().toString().startsWith("log_"));
    }
  }

  private static void rebootAndStart(Voters voters, int... ids) {
    voters.stop(ids);
    IntStream.of(ids).forEach(voters::reboot);
    IntStream.of(ids).forEach(voters::start);
  }
}
