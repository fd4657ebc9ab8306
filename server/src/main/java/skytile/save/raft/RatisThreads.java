package skytile.save.raft;

import java.util.function.Consumer;
import org.apache.ratis.util.Daemon;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.world.Invariants;

/**
 * The group of one session's Ratis threads. Ratis closes its log under threads that still use it,
 * and they catch nothing. Such a failure ends the session, and not the node. It may not be passed
 * over, since a leader without its thread commits nothing.
 */
final class RatisThreads extends ThreadGroup {
  private static final Logger LOG = LoggerFactory.getLogger(RatisThreads.class);

  private final Consumer<String> endSession;

  RatisThreads(Consumer<String> endSession) {
    super("ratis");
    this.endSession = endSession;
  }

  /** A thread of any pool inherits this group if one of Ratis's happened to start it. */
  @Override
  public void uncaughtException(Thread thread, Throwable failure) {
    if (thread instanceof Daemon
        && failure instanceof RuntimeException
        && !(failure instanceof Invariants.Broken)) {
      LOG.warn("{} failed", thread.getName(), failure);
      endSession.accept("a thread of Raft failed: " + failure);
    } else {
      super.uncaughtException(thread, failure);
    }
  }
}
