package skytile.save.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.ratis.util.Daemon;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import skytile.cluster.GivenUp;
import skytile.save.log.MustRestart;
import skytile.save.raft.Voters.Node;
import skytile.world.BadInput;
import skytile.world.Folders;

@Execution(ExecutionMode.CONCURRENT)
class RejoinTest {
  enum Forgetting {
    EMPTY,
    OLDER_IN_PLACE,
    FOUNDED_AGAIN
  }

  @TempDir Path root;

  @ParameterizedTest
  @EnumSource
  void aVoterThatForgotWaitsForTheOneThatKnows(Forgetting how) throws IOException {
    try (Voters voters = new Voters(root, 3)) {
      voters.assertNothingLost(0, 1, 2);
      int knows = voters.leader().id();
      int forgets = voters.others(knows)[0];
      int away = voters.others(knows)[1];
      Folders.copy(voters.folder(forgets), root.resolve("older"));
      voters.stop(away);
      voters.save("held by two", 10);
      voters.stop(knows, forgets);
      if (how == Forgetting.OLDER_IN_PLACE) {
        Folders.copy(root.resolve("older"), voters.folder(forgets));
      } else {
        voters.wipe(forgets);
        voters.reboot(forgets);
      }
      if (how == Forgetting.FOUNDED_AGAIN) {
        RatisLog.found(voters.settings(forgets));
      }
      voters.start(away);
      Node waiting = voters.start(forgets);

      voters.assertNoLeader();
      assertThat(waiting.log().waitingFor()).contains("waiting for node " + knows);
      voters.start(knows);
      voters.assertNothingLost(0, 1, 2);
    }
  }

  @Test
  void twoEmptyVotersAreRefilledFromTheThirdOnlyIfTheirMarksOrAnOperatorAllowIt() {
    try (Voters voters = new Voters(root, 3)) {
      for (boolean rebooted : new boolean[] {false, true}) {
        voters.assertNothingLost(0, 1, 2);
        voters.stop(0, 1, 2);
        voters.wipe(0);
        voters.wipe(1);
        if (rebooted) {
          IntStream.range(0, 3).forEach(voters::reboot);
        }
        IntStream.range(0, 3).forEach(voters::start);
        if (rebooted) {
          voters.assertNoLeader();
          voters.awaitGoOn(0);
        }
      }
      voters.assertNothingLost(0, 1, 2);
    }
  }

  @Test
  void anEmptyReplacementBesideARebootedVoterGivesUpNothing() throws IOException {
    try (Voters voters = new Voters(root, 3)) {
      voters.assertNothingLost(0, 1, 2);
      voters.stop(1, 2);
      Folders.copy(voters.folder(1), root.resolve("older"));
      voters.start(1);
      voters.save("held by two", 10);
      voters.stop(0, 1);
      Files.move(voters.folder(0), root.resolve("dead"));
      Folders.copy(root.resolve("older"), voters.folder(1));
      voters.reboot(0);
      voters.reboot(1);
      IntStream.range(0, 3).forEach(voters::start);

      voters.assertNoLeader();
      assertThat(voters.node(1).log().waitingFor())
          .contains("node 0 (host) came back without a log", "go-on");
      voters.stop(0);
      voters.wipe(0);
      Files.move(root.resolve("dead"), voters.folder(0));
      voters.start(0);
      voters.assertNothingLost(0, 1, 2);
    }
  }

  @Test
  void aCommitThatOneMachineRemembersStopsTheOthersFromGoingOnWithoutIt() {
    try (Voters voters = new Voters(root, 3)) {
      voters.assertNothingLost(0, 1, 2);
      voters.stop(2);
      voters.assertNothingLost(0, 1);
      voters.stop(0, 1);
      voters.wipe(0);
      voters.wipe(1);
      voters.reboot(1);
      IntStream.range(0, 3).forEach(voters::start);

      voters.assertNoLeader();
      assertThat(voters.node(1).log().waitingFor()).contains("once reached");
    }
  }

  @Test
  void aFollowerThatIsWipedUnderAnIdleLeaderCatchesUpAndCountsAgain() {
    try (Voters voters = new Voters(root, 3)) {
      voters.assertNothingLost(0, 1, 2);
      Node leader = voters.leader();
      int wiped = voters.others(leader.id())[0];
      voters.stop(wiped);
      voters.wipe(wiped);
      Node back = voters.start(wiped);

      voters.await("the refill", () -> back.copy().names().equals(leader.copy().names()));
      voters.stop(leader.id());
      voters.assertNothingLost(voters.others(-1));
    }
  }

  @Test
  void withOneDeadAndOneRebootedThreeVotersWaitForTheOperator() {
    try (Voters voters = new Voters(root, 3)) {
      voters.assertNothingLost(0, 1, 2);
      assertThatThrownBy(voters.goOn(0)::join).hasCauseInstanceOf(BadInput.class);
      voters.stop(0, 1, 2);
      voters.reboot(1);
      Node rebooted = voters.start(1);
      voters.await("the wait", () -> rebooted.log().waitingFor().contains("go-on"));
      assertThatThrownBy(voters.goOn(1)::join).hasMessageContaining("a majority");
      Node other = voters.start(2);
      voters.assertNoLeader();
      assertThat(other.log().waitingFor()).contains("no answer from node 0", "yet: node 1");

      voters.goOn(2).join();
      voters.assertNothingLost(1, 2);
      voters.start(0);
      voters.assertNothingLost(0, 1, 2);
    }
  }

  @Test
  void aVoterThatRanOnWithEntriesThatWereGivenUpStopsAndThenFollows() throws IOException {
    try (Voters voters = new Voters(root, 3)) {
      voters.assertNothingLost(0, 1, 2);
      int away = voters.leader().id();
      int[] others = voters.others(away);
      voters.stop(others[0]);
      voters.save("given up", 10);
      voters.stop(others[1]);
      voters.wipe(others[1]);
      for (int id : others) {
        voters.cut(id, away);
        voters.cut(away, id);
        voters.reboot(id);
        voters.start(id);
      }
      voters.forgive();
      voters.awaitGoOn(others[0]);
      voters.assertNothingLost(others);

      voters.heal();
      assertThat(voters.awaitStop()).isInstanceOf(MustRestart.class);
      voters.stop(away);
      Voters.rest(Duration.ofMillis(100));
      voters.forgive();
      Node back = voters.start(away);
      voters.assertNothingLost(0, 1, 2);
      assertThat(back.copy().names()).doesNotContain("given up");
    }
  }

  @Test
  void rotInARunningLeadersLogIsMendedEvenWithAVoterDead() throws IOException {
    try (Voters voters = new Voters(root, 3)) {
      long index = voters.save("rots", 100_000);
      voters.assertNothingLost(0, 1, 2);
      Node leader = voters.leader();
      voters.stop(voters.others(leader.id())[0]);
      Path segment = voters.segments(leader.id()).getFirst();
      Voters.flip(segment, 50_000);

      voters.await("the scrub", () -> leader.copy().term() == 0);
      voters.assertNothingLost(voters.others(-1));
      assertThat(leader.log().read(index)).isEqualTo(Copy.entry("rots", 100_000));
      assertThat(new LogFolder(voters.settings(leader.id())).isSoundThrough(index)).isTrue();
    }
  }

  @Test
  void twoRottenVotersWaitForTheSoundOne() throws IOException {
    try (Voters voters = new Voters(root, 3)) {
      voters.save("rots twice", 100_000);
      voters.assertNothingLost(0, 1, 2);
      voters.stop(0, 1, 2);
      for (int id = 0; id < 2; id++) {
        Voters.flip(voters.segments(id).getFirst(), 50_000);
        voters.start(id);
      }

      voters.assertNoLeader();
      voters.start(2);
      voters.assertNothingLost(0, 1, 2);
    }
  }

  @Test
  void aSingleVoterCutsATornWriteButNeverWhatItAcknowledged() throws IOException {
    try (Voters voters = new Voters(root, 1)) {
      voters.save("kept", 100_000);
      voters.stop(0);
      voters.reboot(0);
      Path segment = voters.segments(0).getFirst();
      Voters.flip(segment, Files.size(segment) + 100);
      voters.start(0);
      voters.assertNothingLost(0);

      voters.stop(0);
      voters.reboot(0);
      segment = voters.segments(0).getFirst();
      Voters.flip(segment, 50_000);
      Node rotten = voters.start(0);
      voters.await("the wait", () -> rotten.log().waitingFor().contains("once reached"));
      voters.stop(0);
      Voters.flip(segment, 50_000);
      voters.start(0);
      voters.assertNothingLost(0);

      voters.stop(0);
      voters.wipe(0);
      voters.reboot(0);
      Node empty = voters.start(0);
      voters.await("the wait", () -> empty.log().waitingFor().contains("no voter has a log"));
    }
  }

  @Test
  void entriesThatWereSetAsideComeBackWhenTheVoterThatWasToReplaceThemDies() throws IOException {
    try (Voters voters = new Voters(root, 3)) {
      voters.assertNothingLost(0, 1, 2);
      voters.stop(2);
      voters.save("reads wrong for a while", 100_000);
      voters.assertNothingLost(0, 1);
      voters.lose(call -> call.kind().equals("Entries"));
      voters.stop(1);
      Path segment = voters.segments(1).getLast();
      Voters.flip(segment, 50_000);
      Node misread = voters.start(1);
      voters.await("the entry", () -> misread.log().session().isPresent());
      voters.stop(0);
      voters.start(2);
      voters.lose(_ -> false);
      voters.assertNoLeader();

      Voters.flip(voters.folder(1).resolve("aside-1").resolve(segment.getFileName()), 50_000);
      voters.assertNothingLost(1, 2);
      voters.await("the clean-up", () -> !Files.exists(voters.folder(1).resolve("aside-1")));
    }
  }

  @Test
  void rebootedVotersThatAllMisreadTheirCommitBoundsAndLogsWaitUntilTheyReadRight()
      throws IOException {
    try (Voters voters = new Voters(root, 3)) {
      voters.save("reads wrong everywhere", 100_000);
      voters.assertNothingLost(0, 1, 2);
      voters.stop(0, 1, 2);
      IntStream.range(0, 3).forEach(voters::reboot);
      flipCommitBoundsAndLogs(voters);
      IntStream.range(0, 3).forEach(voters::start);

      voters.assertNoLeader();
      assertThat(voters.node(0).log().waitingFor()).contains("to read in full");
      flipCommitBoundsAndLogs(voters);
      voters.assertNothingLost(0, 1, 2);
    }
  }

  private static void flipCommitBoundsAndLogs(Voters voters) throws IOException {
    for (int id = 0; id < 3; id++) {
      Voters.flip(voters.segments(id).getFirst(), 50_000);
      Voters.flip(voters.folder(id).resolve("voter"), 10);
    }
  }

  @Test
  void aFileThatCanNeverBeReadIsMendedFromThePeersButASegmentOnlyByOrder() throws IOException {
    try (Voters voters = new Voters(root, 3)) {
      for (boolean segment : new boolean[] {true, false}) {
        voters.assertNothingLost(0, 1, 2);
        voters.stop(0, 1, 2);
        IntStream.range(0, 3).forEach(voters::reboot);
        Path file = segment ? voters.segments(0).getFirst() : voters.folder(0).resolve("voter");
        Files.delete(file);
        Files.createSymbolicLink(file, file); // a loop, which nothing can open
        IntStream.range(0, 3).forEach(voters::start);
        if (segment) {
          voters.await("the wait", () -> voters.node(1).log().waitingFor().contains("in full"));
          voters.awaitGoOn(1);
        }
      }
      voters.assertNothingLost(0, 1, 2);
    }
  }

  @Test
  void whatAnOperatorGivesUpIsKept() throws IOException {
    try (Voters voters = new Voters(root, 1)) {
      voters.save("rots", 100_000);
      voters.stop(0);
      Path segment = voters.segments(0).getFirst();
      Voters.flip(segment, 50_000);
      byte[] rotten = Files.readAllBytes(segment);
      voters.forgive();
      voters.start(0);
      voters.awaitGoOn(0);
      voters.assertNothingLost(0);
      voters.stop(0);

      assertThat(voters.folder(0).resolve("given-up-2-1").resolve(segment.getFileName()))
          .hasBinaryContent(rotten);
    }
  }

  @Test
  void aVoterThatCannotWriteItsTermSaysSoUntilItCan() throws IOException {
    try (Voters voters = new Voters(root, 3)) {
      voters.assertNothingLost(0, 1, 2);
      Node leader = voters.leader();
      int[] others = voters.others(leader.id());
      Node stuck = voters.node(others[0]);
      Path obstacle = voters.segments(stuck.id()).getFirst().resolveSibling("raft-meta.tmp");
      Files.createDirectories(obstacle.resolve("undeletable"));
      var _ = leader.log().handOver(others[1]);

      voters.await("the report", () -> stuck.log().waitingFor().contains("raft-meta.tmp"));
      voters.assertNothingLost(leader.id(), others[1]);
      assertThat(stuck.log().waitingFor()).contains("disk fails");
      Files.delete(obstacle.resolve("undeletable"));
      voters.assertNothingLost(0, 1, 2);
    }
  }

  @Test
  void aFailureOnAThreadOfRatisRestartsTheLogAndNotTheNode() throws Exception {
    try (Voters voters = new Voters(root, 1)) {
      voters.assertNothingLost(0);
      Session first = voters.node(0).log().session().orElseThrow();
      Thread failing =
          Daemon.newBuilder()
              .setName("failing")
              .setThreadGroup(first.division().getThreadGroup())
              .setRunnable(
                  () -> {
                    throw new IllegalStateException("the log is closed");
                  })
              .build();

      failing.start();
      failing.join();

      assertThat(first.ending()).isCompletedWithValueMatching(it -> it.reason().contains("closed"));
      voters.assertNothingLost(0);
    }
  }

  @Test
  void twoOfThreeVotersWaitWhenOneHasRebootedAndTheOperatorLosesNothing() {
    try (Voters voters = new Voters(root, 3)) {
      voters.assertNothingLost(0, 1, 2);
      voters.stop(0, 1);
      voters.reboot(1);
      Node rebooted = voters.start(1);
      voters.await(
          "the verdict",
          () ->
              rebooted.log().session().isPresent()
                  || rebooted.log().waitingFor().contains("go-on"));

      assertThat(rebooted.log().session()).isEmpty();
      voters.await("the end of any lead", () -> !voters.node(2).log().waitingFor().isEmpty());
      voters.assertNoLeader();
      voters.goOn(1, GivenUp.of(0)).join();
      voters.assertNothingLost(1, 2);
    }
  }

  /** To the two that run, this looks just as if the absent one had died with nothing new. */
  @Test
  void aLeaderThatNeverStoppedCannotVouchForARebootedVoter() throws IOException {
    try (Voters voters = new Voters(root, 3)) {
      voters.assertNothingLost(0, 1, 2);
      int former = voters.leader().id();
      int[] others = voters.others(former);
      voters.stop(others[0]);
      Folders.copy(voters.folder(others[0]), root.resolve("older"));
      voters.lose(call -> call.from() == former || call.to() == former);
      voters.start(others[0]);
      voters.await("its resignation", () -> voters.node(former).copy().term() == 0);
      voters.save("unknown to the former leader", 10);
      voters.stop(others);
      Folders.copy(root.resolve("older"), voters.folder(others[0]));
      voters.reboot(others[0]);
      voters.lose(_ -> false);
      Node rebooted = voters.start(others[0]);

      voters.assertNoLeader();
      assertThat(rebooted.log().waitingFor()).contains("node " + others[1], "loses nothing");
      voters.start(others[1]);
      voters.assertNothingLost(0, 1, 2);
    }
  }

  @Test
  void rebootedVotersWaitForALogWhoseReadsFailSinceAnotherMayBeAnOldCopy() throws IOException {
    try (Voters voters = new Voters(root, 3)) {
      voters.assertNothingLost(0, 1, 2);
      voters.stop(0, 1, 2);
      Folders.copy(voters.folder(0), root.resolve("older"));
      byte[] lastSecond = Files.readAllBytes(voters.folder(1).resolve("voter"));
      voters.start(0);
      voters.start(1);
      voters.save("held by two", 10);
      voters.stop(0, 1);
      Folders.copy(root.resolve("older"), voters.folder(0));
      Files.write(voters.folder(1).resolve("voter"), lastSecond);
      Path segment = voters.segments(1).getLast();
      Path hidden = Files.move(segment, root.resolve("hidden"));
      Files.createSymbolicLink(segment, segment);
      IntStream.range(0, 3).forEach(voters::reboot);
      IntStream.range(0, 3).forEach(voters::start);

      voters.assertNoLeader();
      assertThat(voters.node(0).log().waitingFor()).contains("node 1", "to read in full");
      Files.move(hidden, segment, StandardCopyOption.ATOMIC_MOVE);
      voters.assertNothingLost(0, 1, 2);
    }
  }

  @Test
  void theFolderOfAnotherNodeOrClusterIsRefused() {
    var members = Voters.members(0, 1);
    UUID cluster = UUID.randomUUID();
    RatisLog.found(new LogSettings(cluster, members.get(0), members, members, root, root));

    assertThatThrownBy(
            () ->
                new LogFolder(
                    new LogSettings(cluster, members.get(1), members, members, root, root)))
        .hasMessageContaining("holds the log of node 0");
    assertThatThrownBy(
            () ->
                new LogFolder(
                    new LogSettings(
                        UUID.randomUUID(), members.get(0), members, members, root, root)))
        .hasMessageContaining("of cluster " + cluster);
  }
}
