package skytile.save.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.save.log.ReplicatedLog;
import skytile.save.raft.Voters.Node;
import skytile.save.rejoin.LogPosition;
import skytile.world.Futures;
import skytile.world.Unavailable;

@Execution(ExecutionMode.CONCURRENT)
class RatisLogTest {
  private static final int LARGE = ReplicatedLog.MAX_ENTRY_BYTES;

  @TempDir Path root;

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5})
  void appendsKeepTheirOrderAndCanBeReadOnEveryVoter(int count) {
    try (Voters voters = new Voters(root, count)) {
      Node leader = voters.leader();
      List<String> names = IntStream.range(0, 200).mapToObj(i -> "e" + i).toList();
      List<CompletableFuture<Long>> appends =
          IntStream.range(0, 200)
              .mapToObj(i -> voters.append(leader, names.get(i), i % 20 < 2 ? LARGE : 10))
              .toList();
      List<Long> indexes = Futures.all(appends).join();

      assertThat(indexes).isSorted();
      assertThat(leader.copy().names()).isEqualTo(names);
      leader.log().confirmLead().join();
      for (int id = 0; id < count; id++) {
        Node node = voters.node(id);
        voters.await("the last entry", () -> node.copy().names().equals(names));
        assertThat(node.log().read(indexes.get(20))).isEqualTo(Copy.entry("e20", LARGE));
        assertThat(node.log().leader()).hasValue(leader.id());
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLeaderThatIsCutOffOneWayConfirmsNothingAndIsReplaced(boolean deaf) {
    try (Voters voters = new Voters(root, 3)) {
      voters.save("before", 10);
      Node old = voters.leader();
      old.log().confirmLead().join();
      for (int other : voters.others(old.id())) {
        voters.cut(deaf ? other : old.id(), deaf ? old.id() : other);
      }
      CompletableFuture<Void> read = old.log().confirmLead();
      List<CompletableFuture<Long>> lost =
          IntStream.range(0, 50).mapToObj(i -> voters.append(old, "lost" + i, 10)).toList();

      assertThatThrownBy(read::join).hasCauseInstanceOf(Unavailable.class);
      assertThatThrownBy(lost.getLast()::join).hasCauseInstanceOf(Unavailable.class);
      voters.assertNothingLost(voters.others(old.id()));
      voters.heal();
      voters.assertNothingLost(0, 1, 2);
    }
  }

  @Test
  void trimmingFreesTheDiskAndAVoterBehindItGetsTheSnapshotAndAllAfter() throws IOException {
    try (Voters voters = new Voters(root, 3)) {
      Node leader = voters.leader();
      int away = voters.others(leader.id())[0];
      voters.stop(away);
      List<Long> indexes =
          IntStream.range(0, 40).mapToObj(i -> voters.save("e" + i, LARGE)).toList();
      long trim = indexes.get(35);
      for (int id : voters.others(away)) {
        Node node = voters.node(id);
        voters.await("the last entry", () -> node.copy().names().contains("e39"));
        node.log().trim(trim, node.copy().snapshot(trim));
      }
      voters.save("after", 10);

      long bytes = 0;
      for (Path segment : voters.segments(leader.id())) {
        bytes += Files.size(segment);
      }
      assertThat(bytes).isLessThan(20 << 20);
      Node back = voters.start(away);
      voters.assertNothingLost(0, 1, 2);
      assertThat(back.copy().restoredAt()).isEqualTo(trim);
      assertThat(back.log().read(indexes.get(36))).isEqualTo(Copy.entry("e36", LARGE));
      assertThatThrownBy(() -> back.log().read(indexes.get(0))).isInstanceOf(Unavailable.class);

      voters.stop(0, 1, 2);
      IntStream.range(0, 3).forEach(voters::start);
      voters.assertNothingLost(0, 1, 2);
    }
  }

  /** The leader's open segment still has the voter's last entry, which its snapshot replaces. */
  @Test
  void aVoterThatTakesASnapshotGetsTheRestFromAnIdleLeader() {
    try (Voters voters = new Voters(root, 3)) {
      voters.save("before", 10);
      voters.assertNothingLost(0, 1, 2);
      Node leader = voters.leader();
      int away = voters.others(leader.id())[0];
      voters.stop(away);
      voters.save("missed", 10);
      long trim = voters.save("trimmed", 10);
      leader.log().trim(trim, leader.copy().snapshot(trim));
      voters.save("after", 10);
      voters.delayReplies(call -> Duration.ofMillis(call.kind().contains("Entries") ? 150 : 0));

      Node back = voters.start(away);
      voters.await("the last entry", () -> back.copy().names().contains("after"));
      assertThat(back.copy().restoredAt()).isEqualTo(trim);
    }
  }

  @Test
  void anInterruptWhileAVoteIsSyncedIsNoDiskError() throws IOException {
    try (Voters voters = new Voters(root, 1)) {
      Session session = voters.leader().log().session().orElseThrow();
      Thread.currentThread().interrupt();
      try {
        session.promise(session.term(), LogPosition.NONE);
      } finally {
        Thread.interrupted();
      }

      assertThat(session.ending()).isNotDone();
    }
  }

  @Test
  void theLeadGoesToTheVoterThatItIsHandedTo() {
    try (Voters voters = new Voters(root, 3)) {
      voters.assertNothingLost(0, 1, 2);
      Node old = voters.leader();
      int next = voters.others(old.id())[0];
      old.log().handOver(next).join();

      assertThat(voters.leader().id()).isEqualTo(next);
      assertThat(old.copy().term()).isZero();
      assertThatThrownBy(voters.append(old, "late", 10)::join)
          .hasCauseInstanceOf(Unavailable.class);
    }
  }

  @Test
  void votersComeAndGoAndThoseLeftOutAreIdle() {
    try (Voters voters = new Voters(root, 1)) {
      long trim = voters.save("first", 10);
      voters.node(0).log().trim(trim, voters.node(0).copy().snapshot(trim));
      IntStream.rangeClosed(1, 3).forEach(voters::start);
      voters.leader().log().setVoters(Voters.members(0, 1, 2)).join();
      voters.assertNothingLost(0, 1, 2);
      assertThat(voters.node(3).copy().names()).isEmpty();
      assertThat(voters.node(3).log().waitingFor()).isEmpty();

      for (int[] ids : new int[][] {{1, 2, 3}, {0, 1, 2}}) {
        int removed = 6 - IntStream.of(ids).sum();
        Node asked = voters.leader();
        if (asked.id() == removed) {
          assertThatThrownBy(asked.log().setVoters(Voters.members(ids))::join)
              .as("a leader that is to leave hands over first")
              .isInstanceOf(CompletionException.class);
          voters.changeTo(ids);
        } else {
          asked.log().setVoters(Voters.members(ids)).join();
        }
        voters.assertNothingLost(ids);
        voters.await(
            "node " + removed + " to drop its log",
            () -> !Files.exists(voters.folder(removed).resolve("snapshot")));
        assertThat(voters.node(removed).log().leader()).isEmpty();
      }
    }
  }
}
