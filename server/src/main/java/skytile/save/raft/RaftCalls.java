package skytile.save.raft;

import java.util.Optional;
import skytile.cluster.Request;
import skytile.save.rejoin.Descent;
import skytile.save.rejoin.Voter;

/**
 * Raft's messages. Their bytes, and those of their replies, are Ratis's own. Each names its
 * sender's {@link Descent}, unless that runs 3.0.0.
 */
public final class RaftCalls {
  private RaftCalls() {}

  /**
   * Entries to append; with none, asks whether the follower holds the entry that they would follow.
   * Either way, success means that it has synced all of them.
   */
  public record Entries(Voter from, byte[] request, Optional<Descent> descent)
      implements Request<byte[]> {}

  /** Says that the leader lives, and what it has committed. It waits for no disk. */
  public record Heartbeat(Voter from, byte[] request, Optional<Descent> descent)
      implements Request<byte[]> {}

  public record Vote(byte[] request, Optional<Descent> descent) implements Request<byte[]> {}

  /** The leader asks a follower to stand at once. */
  public record Stand(byte[] request, Optional<Descent> descent) implements Request<byte[]> {}

  /** For a follower that is behind the leader's trim. */
  public record Install(String cluster, LogSnapshot snapshot, Optional<Descent> descent)
      implements Request<Boolean> {}
}
