package skytile.save.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.ratis.server.raftlog.RaftLogBase;
import org.apache.ratis.util.AutoCloseableLock;
import org.apache.ratis.util.IOUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skytile.save.log.ReplicatedLog;
import skytile.save.raft.Voters.Node;

class ClosingTest {
  /** They fill more segments than Ratis caches. */
  private static final int ENTRIES = 130;

  @TempDir Path root;

  /** The test holds the log's lock, so that the close and then the eviction queue for it. */
  @Test
  void theLogClosesWhileItsCacheIsDueForEviction() throws IOException {
    try (Voters voters = new Voters(root, 1)) {
      List<Long> indexes = fill(voters);
      Node node = voters.leader();
      Session session = node.log().session().orElseThrow();
      RaftLogBase log = (RaftLogBase) session.log();
      AutoCloseableLock lock;
      synchronized (session) {
        session.end("the test says so");
        voters.await("the close", () -> node.log().waitingFor().startsWith("restarting the log"));
        lock = log.writeLock();
      }
      try (lock) {
        queueAnEvictionBehindTheClose(voters, log, indexes);
      }

      voters.assertNothingLost(0);
    }
  }

  /**
   * The test does what Ratis's writer does after a failed sync, ahead of the session's own close.
   */
  @Test
  void soItDoesAfterAFailedSync() throws IOException {
    try (Voters voters = new Voters(root, 1)) {
      List<Long> indexes = fill(voters);
      Session session = voters.leader().log().session().orElseThrow();
      RaftLogBase log = (RaftLogBase) session.log();
      synchronized (session) {
        session.division().getStateMachine().event().notifyLogFailed(new IOException("EIO"), null);
        try (var _ = log.writeLock()) {
          Thread.ofPlatform().daemon().start(() -> IOUtils.cleanup(null, log));
          queueAnEvictionBehindTheClose(voters, log, indexes);
        }
      }

      voters.assertNothingLost(0);
    }
  }

  private static List<Long> fill(Voters voters) {
    return IntStream.range(0, ENTRIES)
        .mapToObj(i -> voters.save("e" + i, ReplicatedLog.MAX_ENTRY_BYTES))
        .toList();
  }

  private static void queueAnEvictionBehindTheClose(
      Voters voters, RaftLogBase log, List<Long> indexes) throws IOException {
    voters.await("the close to reach the lock", () -> someThreadIsIn("SegmentedRaftLog.close"));
    for (long index : indexes) {
      assertThat(log.get(index)).isNotNull();
    }
    Voters.rest(Duration.ofMillis(200));
  }

  /**
   * Ratis closes its log after a failed sync, as the test does here. The test's locks keep the
   * applying thread from finding that out until the server waits for it, as a busy machine may.
   */
  @Test
  void theServerClosesThoughItsLogClosedWithEntriesStillToApply() throws IOException {
    try (Voters voters = new Voters(root, 1)) {
      long saved = voters.save("applied", 100);
      Node node = voters.leader();
      Session session = node.log().session().orElseThrow();
      RaftLogBase log = (RaftLogBase) session.log();
      RatisInternals.stopEviction(log);
      AutoCloseableLock lock;
      synchronized (session) {
        synchronized (session.context().listenerCalls()) {
          for (int i = 0; i < 5; i++) {
            var _ = voters.append(node, "e" + i, 100);
          }
          voters.await("the commits", () -> log.getLastCommittedIndex() >= saved + 5);
          session.end("the test says so");
          voters.await("the close", () -> someThreadIsIn("ListenerCalls.following"));
          lock = log.writeLock();
        }
        voters.await(
            "the next entry's read",
            () ->
                someThreadIsIn(
                    "StateMachineUpdater.applyLog",
                    "SegmentedRaftLog.get",
                    "RaftLogBase.readLock"));
        log.close();
      }
      try (lock) {
        voters.await(
            "the close to wait",
            () -> someThreadIsIn("StateMachineUpdater.stopAndJoin", "Thread.join"));
      }

      voters.assertNothingLost(0);
    }
  }

  private static boolean someThreadIsIn(String... methods) {
    return Thread.getAllStackTraces().values().stream()
        .map(Arrays::toString)
        .anyMatch(stack -> Arrays.stream(methods).allMatch(it -> stack.contains("." + it + "(")));
  }
}
