package skytile.save.raft;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.AwaitToRun;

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
   * Ends the thread that evicts segments from the cache, and must precede the log's close. That
   * waits for the thread while it holds the log's lock, which the thread may be waiting for.
   */
  static void stopEviction(RaftLog log) {
    try {
      Field eviction = log.getClass().getDeclaredField("cacheEviction");
      eviction.setAccessible(true);
      ((AwaitToRun) eviction.get(log)).close();
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("Raft's eviction cannot be stopped", e);
    }
  }
}
