package skytile.save.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.ratis.server.raftlog.RaftLogBase;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLog;
import org.apache.ratis.util.AutoCloseableLock;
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
      List<Long> indexes =
          IntStream.range(0, ENTRIES)
              .mapToObj(i -> voters.save("e" + i, ReplicatedLog.MAX_ENTRY_BYTES))
              .toList();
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
        voters.await("the close to reach the lock", ClosingTest::aLogIsClosing);
        for (long index : indexes) {
          assertThat(log.get(index)).isNotNull();
        }
        Voters.rest(Duration.ofMillis(200));
      }

      voters.assertNothingLost(0);
    }
  }

  private static boolean aLogIsClosing() {
    return Thread.getAllStackTraces().values().stream()
        .flatMap(Arrays::stream)
        .anyMatch(
            frame ->
                frame.getClassName().equals(SegmentedRaftLog.class.getName())
                    && frame.getMethodName().equals("close"));
  }
}
