package skytile.save.raft;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.AwaitToRun;
import org.apache.ratis.util.JvmPauseMonitor;
import org.apache.ratis.util.MemoizedSupplier;
import org.apache.ratis.util.Timestamp;

/** What this log needs of Ratis, and Ratis has no public call for. */
final class RatisInternals {
  private RatisInternals() {}

  /** Does what Ratis's start does for a server that its own log names as a voter. */
  static void startAsFollower(RaftServer.Division division) {
    try {
      Method start = division.getClass().getDeclaredMethod("startAsPeer", RaftPeerRole.class);
      start.setAccessible(true);
      start.invoke(division, RaftPeerRole.FOLLOWER);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("Raft cannot start as a follower", e);
    }
  }

  /**
   * Tells the thread that applies entries to end where it is, and must precede the server's close.
   * That would wait until all committed entries are applied. But Ratis closes its log after a
   * failed write, and a thread that finds it closed during that wait neither applies nor ends.
   */
  @SuppressWarnings("unchecked") // The field's declared type.
  static void stopApplying(RaftServer.Division division) {
    try {
      var updater = (MemoizedSupplier<?>) field(field(division, "state"), "stateMachineUpdater");
      if (updater.isInitialized()) {
        ((AtomicReference<Long>) field(updater.get(), "stopIndex")).set(RaftLog.INVALID_LOG_INDEX);
      }
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("Raft's applying cannot be stopped", e);
    }
  }

  /**
   * Ends the thread that evicts segments from the cache, and must precede the log's close. That
   * waits for the thread while it holds the log's lock, which the thread may be waiting for.
   */
  static void stopEviction(RaftLog log) {
    try {
      ((AwaitToRun) field(log, "cacheEviction")).close();
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("Raft's eviction cannot be stopped", e);
    }
  }

  /** Dates the follower's last reply so long from now. */
  @SuppressWarnings("unchecked") // The field's declared type.
  static void countAsHeardFor(FollowerInfo follower, Duration time) {
    try {
      ((AtomicReference<Timestamp>) field(follower, "lastRpcResponseTime"))
          .set(Timestamp.currentTime().addTimeMs(time.toMillis()));
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("Raft cannot be told of a follower", e);
    }
  }

  /** It would make a leader resign after a pause of 1.5 s, even if its followers had waited. */
  static void stopPauseMonitor(RaftServer server) {
    try {
      ((JvmPauseMonitor) field(server, "pauseMonitor")).stop();
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("Raft's watch for pauses cannot be stopped", e);
    }
  }

  private static Object field(Object owner, String name) throws ReflectiveOperationException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field.get(owner);
  }
}
